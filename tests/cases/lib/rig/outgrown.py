"""A coordinator that began alone comes back from a snapshot of its machine, which was taken before the cluster grew to three."""
import os
import shutil
import signal
import subprocess

from rig.core import CONTROL, folder
from rig.members import reboot, segment

FOUNDER = "coordinator0"


def snapshot_and_grow(cluster):
    cluster.kill(FOUNDER)
    subprocess.check_call(["cp", "-a", folder(FOUNDER), "snapshot"])
    cluster.start(FOUNDER)
    cluster.await_voters(FOUNDER)
    cluster.add("b", "c")
    cluster.await_voters(FOUNDER, "b", "c")


def put_back(cluster):
    """The snapshot has the first cluster file too. CONTROL=1 gives the founder the current one."""
    cluster.kill(FOUNDER)
    shutil.rmtree(folder(FOUNDER))
    os.rename("snapshot", folder(FOUNDER))
    reboot(FOUNDER)
    os.unlink(segment(f"{FOUNDER}-data"))
    if CONTROL:
        cluster.files[FOUNDER] = "cluster.toml"


def pause(cluster, *names, how=signal.SIGSTOP):
    for name in names:
        os.killpg(cluster.agents[name].pid, how)


def resume(cluster, *names):
    pause(cluster, *names, how=signal.SIGCONT)
