"""Every disk is put back from a copy, and the first handler comes at the same reading of the clock as before.
In the control the clock has gone on by a second."""
import glob
import os
import shutil
import signal
import subprocess
import time

from rig.core import CONTROL, LIB, build, need, until
from rig.members import joined, spawn, stop, write_cluster


def run_cluster(clock, with_handler=True):
    preload = ["env", f"LD_PRELOAD={os.path.abspath('clock.so')}", f"WALL_CLOCK_S={clock}"]
    agents = [spawn("coordinator0", *preload, "./app", "agent", "coordinator0"), spawn("host0", "./app", "agent", "host0")]
    joined("host0")
    if with_handler:
        before = open("calls").read()
        need(subprocess.check_output("./app submit host0 change 2 1 0 1".split(), text=True) == "kOk\n", "a record")
        until(lambda: open("calls").read() != before, 15, "its handler")
    stop(*agents, how=signal.SIGKILL)
    for segment in glob.glob("/dev/shm/*-data"):
        os.remove(segment)


def lost_and_fresh_tickets():
    os.rename(build(f"{LIB}/handlers_app.cpp", "gracetree-cluster"), "app")
    subprocess.check_call(["c++", "-shared", "-fPIC", f"{LIB}/still_clock.cpp", "-o", "clock.so"])
    open("tickets", "w").close()
    write_cluster(1, coordinators=1)
    clock = int(time.time()) + 60
    run_cluster(clock, with_handler=False)
    subprocess.check_call(["cp", "-a", "state", "copy"])
    run_cluster(clock + 1)
    shutil.rmtree("state")
    os.rename("copy", "state")
    run_cluster(clock + (2 if CONTROL else 1))
    return open("tickets").read().split()
