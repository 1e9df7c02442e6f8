#!/usr/bin/env python3
"""A host reaches a coordinator whose name has two addresses, in either order, and each agent tells systemd that it has started.

It runs in namespaces of its own, with its own /etc/hosts. Usage: named_members.py PROGRAM
"""
import fcntl
import os
import re
import socket
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

ISOLATED = ["unshare", "--map-root-user", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
RULE = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF"


def start_agent(program, file, name):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("\0notify")
        systemd.settimeout(60)
        agent = subprocess.Popen([program, "agent", "--cluster", file, "--name", name], env={**os.environ, "NOTIFY_SOCKET": "@notify"})
        assert systemd.recv(64) == b"READY=1"
    return agent


def main(program):
    fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH14x", b"lo", IFF_UP))
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    Path("hosts").write_text("127.0.0.1 localhost\n")
    Path("host.conf").write_text("multi on\n")
    for name in ("hosts", "host.conf"):
        subprocess.run(["mount", "--bind", name, f"/etc/{name}"], check=True)
    for words in (["up", "--tls", "--heap", "64MiB"], ["down"]):
        subprocess.run([program, *words, "--cluster", "cluster.toml"], check=True)
    # The coordinator listens on 127.0.0.3 alone, and has a wrong port for the host, so only the host's dial can link them.
    coordinator, host = Path("cluster.toml").read_text().split("[[host]]")
    Path("coordinator.toml").write_text(coordinator.replace("127.0.0.1", "127.0.0.3") + "[[host]]" + re.sub(r"port = \d+", "port = 9", host))
    Path("cluster.toml").write_text(coordinator.replace("127.0.0.1", "coordinator.test") + "[[host]]" + host)
    subprocess.run([program, "init", "."], check=True)
    start_agent(program, "coordinator.toml", "coordinator0")
    for number, addresses in enumerate([("127.0.0.2", "127.0.0.3"), ("127.0.0.3", "127.0.0.2")], 1):
        Path("hosts").write_text("".join(f"{address} coordinator.test\n" for address in addresses))
        agent = start_agent(program, "cluster.toml", "host0")
        subprocess.run([program, "rules", "insert", str(number), RULE, "--wait", "--timeout", "60", "--host", "host0",
                        "--cluster", "cluster.toml"], check=True)
        agent.terminate()
        assert agent.wait() == 0


if sys.argv[2:] == ["--inside"]:
    main(sys.argv[1])
elif subprocess.run([*ISOLATED, "true"], check=False).returncode != 0:
    sys.exit(77)
else:
    with tempfile.TemporaryDirectory(prefix="gracetree-names-") as folder:
        sys.exit(subprocess.run([*ISOLATED, Path(__file__).resolve(), Path(sys.argv[1]).resolve(), "--inside"], cwd=folder, check=False).returncode)
