"""A cluster with fixed names, ports and domains, whose members can run as on other machines."""
import glob
import json
import os
import select
import signal
import subprocess
import uuid

from auditor.faults import disguised
from rig.core import FILE, folder, gt, until

RULE = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00"
COORDINATORS = ("coordinator0", "coordinator1", "coordinator2")


def write_cluster(hosts, coordinators=3, file=FILE, **settings):
    settings = {"heap_bytes": 256 << 20, "retired_limit_bytes": 32 << 20, "max_processors": 512, **settings}
    text = f'version = 1\nid = "{os.urandom(8).hex()}"\n' + "".join(
        f"{k} = {json.dumps(v)}\n" for k, v in settings.items()
    )
    port = 7000
    for kind, count in (("coordinator", coordinators), ("host", hosts)):
        for i in range(count):
            text += f'[[{kind}]]\nname = "{kind}{i}"\naddress = "127.0.0.1"\ndomain = "{kind}{i}-data"\nport = {port}\n'
            if kind == "coordinator":
                text += f"etcd_client_port = {port + 1}\netcd_peer_port = {port + 2}\n"
            port += 3
    with open(file, "w") as out:
        out.write(text)


def edit(old, new, file=FILE):
    text = open(file).read()
    assert old in text
    with open(file, "w") as out:
        out.write(text.replace(old, new))


def status(host):
    return json.loads(gt("status", "--json", "--host", host, ok=False, show=False).stdout or "{}").get("cluster") or {}


def state(host):
    return (status(host).get("local") or {}).get("state")


def members(through="coordinator0"):
    return [(h["name"], h["incarnation"]) for h in status(through).get("hosts", [])]


def spawn(log, *words, **options):
    options.setdefault("stdout", open(log + ".log", "a"))
    return subprocess.Popen(
        list(map(str, words)), stderr=open(log + ".log", "a"), text=True, start_new_session=True, **options
    )


def agent(name, prefix=(), log=None, file=FILE):
    return spawn(log or name, *prefix, "gracetree", "agent", "--cluster", file, "--name", name)


def joined(*hosts, seconds=20):
    assert until(lambda: all(state(host) == "joined" for host in hosts), seconds), f"{hosts} did not join"


def stop(*processes, how=signal.SIGKILL):
    for process in processes:
        if process.poll() is None:
            os.killpg(process.pid, how)
        process.wait()


def reboot(*names):
    """Takes from stopped coordinators the proof of their disks that a machine has until it reboots."""
    for name in names:
        for mark in glob.glob(f"/dev/shm/.gracetree-mark.{name}-*"):
            os.unlink(mark)


def segment(domain):
    (path,) = glob.glob(f"/dev/shm/*{domain}")
    return path


def line(process, seconds=10):
    return process.stdout.readline().strip() if select.select([process.stdout], [], [], seconds)[0] else ""


def hold(program, domain, prefix=()):
    """Starts forwarder.cpp. Returns the process and its first line."""
    process = spawn("reader", *prefix, program, domain, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    return process, line(process)


def machine(boot, uptime, firmware="4c4c4544-0042-3510-8052-b4c04f4a3232", boot_id=None):
    """The words that run a command as on a machine with fixed identities, whose kernel booted `uptime` seconds ago."""
    os.makedirs(f"{boot}/class/dmi/id", exist_ok=True)
    for name, text in (
        ("class/dmi/id/product_uuid", firmware),
        ("machine-id", uuid.UUID(firmware).hex),
        ("boot_id", boot_id or uuid.uuid4()),
        ("uptime", f"{uptime:.2f} 0.00"),
    ):
        with open(f"{boot}/{name}", "w") as out:
            print(text, file=out)
    paths = ("/sys/class", "/etc/machine-id", "/proc/sys/kernel/random/boot_id", "/proc/uptime")
    return disguised({path: f"{boot}/{os.path.basename(path)}" for path in paths}, "--propagation", "slave")


def prevent_history(coordinators=COORDINATORS):
    """Before they start: a file is in the way of each one's history, so a watch has only what its host remembers."""
    for name in coordinators:
        os.makedirs(folder(name), mode=0o700, exist_ok=True)
        open(os.path.join(folder(name), "history"), "w").close()
