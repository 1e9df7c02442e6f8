"""A cluster whose members have DNS names, with three name servers in the case's own network."""
import signal
import socket
import subprocess
import threading

from rig.core import gt, until
from rig.system import edit, rule, set_key, start, state, stop, wait_state

COORDINATORS = ["coordinator0", "coordinator1", "coordinator2"]
ADDRESSES = {label: f"192.0.2.{place}" for place, label in enumerate(["c0", "c1", "c2", "h0"], 1)}
SERVERS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
silent = set()  # The servers that answer nothing, and the labels for which none answers.


def serve(server, port):
    while True:
        query, asker = port.recvfrom(512)
        label = query[13 : 13 + query[12]].decode()
        if server in silent or label in silent:
            continue
        end = query.index(b"\0", 12) + 5
        known = label in ADDRESSES and query[end - 3] == 1
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x1e\0\4" + socket.inet_aton(ADDRESSES[label]) if known else b""
        port.sendto(query[:2] + b"\x85\x80\0\1\0" + bytes([known]) + bytes(4) + query[12:end] + answer, asker)


def start_named_cluster():
    files = {"resolv.conf": "".join(f"nameserver {each}\n" for each in SERVERS), "nsswitch.conf": "hosts: files dns\n"}
    for name, text in files.items():
        with open(name, "w") as file:
            file.write(text)
        subprocess.check_call(["mount", "--bind", name, "/etc/" + name])
    for server in SERVERS:
        port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        port.bind((server, 53))
        threading.Thread(target=serve, args=(server, port), daemon=True).start()
    for address in ADDRESSES.values():
        subprocess.check_call(["ip", "address", "add", address + "/32", "dev", "lo"])
    gt("init", ".", "--coordinators", "c0.test,c1.test,c2.test", "--hosts", "h0.test", show=False)
    set_key("state_directory", '"state"')
    ports = iter(range(7410, 7500))  # Each listens on every interface.
    edit(r"^(\w*port) = \d+", lambda found: f"{found[1]} = {next(ports)}")
    for name in [*COORDINATORS, "host0"]:
        start(name)
    for name in [*COORDINATORS, "host0"]:
        wait_state(name, "root", "standby", "joined")


def load_and_restart_without(dead, seconds):
    """Returns a case's verdict."""
    start_named_cluster()
    silent.update(dead)
    if gt("rules", "load", "-", "--wait", "--host", "host0", stdin=f"1 {rule(1)}\n", ok=False).returncode:
        return False, "the load is refused"
    stop("coordinator1", signal.SIGKILL)
    start("coordinator1")
    is_back = until(lambda: state("coordinator1") in ("root", "standby"), seconds)
    return is_back, "the load works, and a killed coordinator " + ("returns" if is_back else "stays out")
