"""Runs of a cluster of three coordinators, under any clock, between which its folders are copied and put back."""
import glob
import os
import shutil
import subprocess
import time

from rig.archives import await_level_archives
from rig.core import gt
from rig.disks import generate, kill, lose_memory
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


def power_off(*names):
    kill(*names)
    lose_memory(*names)


def put_back(old, path):
    shutil.rmtree(path, ignore_errors=True)
    os.rename(old, path)


def forget_founding():
    """As on machines whose agents may not write beside their certificates. For its first day, the cluster can then begin another log."""
    for mark in glob.glob("**/founded-*", recursive=True):
        os.unlink(mark)


def load_tables():
    """Makes several small loads, which no checkpoint covers, and returns the rules once each disk has all of them."""
    gt("tables", "create", "ddos", "--timeout", 30)
    for table, count in (("main", 500), ("ddos", 10), ("ddos", 20)):
        gt("rules", "load", generate("load.rules", count, 1), "--table", table, "--wait", "--timeout", 60)
    await_level_archives()
    time.sleep(2)  # The batches leave etcd.
    return listed()
