"""Runs of a cluster of three coordinators, under any clock, between which its folders are copied and put back."""
import shutil
import subprocess

from rig.core import gt
from rig.system import listed, rule


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.check_call(["cp", "-a", "--sparse=always", source, target])


def day(number, clock="+0"):
    """Starts the cluster with its wall clock shifted, inserts that rule, and leaves nothing in memory."""
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    only_wall_clock = ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1"]
    up = ["gracetree", "up", "--hosts", 1, "--heap", "64MiB"]
    gt(f"LD_PRELOAD={library}", f"FAKETIME={clock}", *only_wall_clock, *up, program="env", show=False)
    gt("rules", "insert", number, rule(number), "--wait")
    gt("down", "--drop-replicas", show=False)


def rule_numbers():
    return [int(line.split()[0]) for line in listed()]
