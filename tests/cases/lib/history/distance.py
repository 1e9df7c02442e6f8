"""Puts the coordinators apart, so that the root's commits overlap, and strikes it while they do."""
from signal import SIGKILL, SIGSTOP

from auditor.faults import send
from rig.core import need, until
from rig.distance import delay_between

ONE_WAY_S = 0.015
overlaps_met = []


def begin(run):
    delay_between(run.cluster, run.cluster.coordinators, run.cluster.coordinators, lambda: ONE_WAY_S)


def end(run):
    need(any(overlaps_met) or not overlaps_met, "a root is struck while its commits overlap")


def await_overlap(faults):
    """A root that is starved of cores may never begin, which only `end` minds."""
    overlaps_met.append(until(lambda: "its commits overlap" in open(f"{faults.root}.log").read().rpartition("became the root")[2], 8))


def kill_busy_root(faults):
    await_overlap(faults)
    faults.c.kill(faults.root)
    faults.wait(0.5, 1.5)
    faults.c.start(faults.root)


def kill_busy_roots_etcd(faults):
    await_overlap(faults)
    send(filter(None, [faults.c.etcd(faults.root)]), SIGKILL)
    faults.wait(0.5, 1.5)


def pause_busy_root(faults):
    await_overlap(faults)
    faults.c.signal(faults.root, SIGSTOP)
    faults.wait(1, 2)
    faults.wake_all()


FAULTS = {"kill-busy-root": kill_busy_root, "kill-busy-roots-etcd": kill_busy_roots_etcd, "pause-busy-root": pause_busy_root}
