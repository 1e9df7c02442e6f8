"""Insertions of 100 MiB wait in a client while the cluster is down. They must be refused, or else applied on every host."""
import subprocess

from rig.core import LIB, build, gt, need
from rig.members import line


def stop_with_waiting_insertions():
    """Returns the client, which prints a line once all the insertions have verdicts."""
    program = build(f"{LIB}/waiting_insertions.cpp")
    gt("up", "--hosts", 2, "--heap", "256MiB")
    client = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    need(line(client, 60) == "ready", "the client connects")
    gt("down")
    print(file=client.stdin, flush=True)
    need(line(client, 60) == "submitted", "the client submits")
    return client
