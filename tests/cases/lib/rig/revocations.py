"""A cluster with a revoked host, which is begun again from the files that `init` made."""
import os
import shutil

from rig.core import FILE, gt
from rig.system import rule, start, stop, wait_state

MEMBERS = ("coordinator0", "coordinator1", "coordinator2", "host0")


def distribute_and_start():
    shutil.copy("site/cluster.toml", FILE)
    shutil.copytree("site/tls", "tls", ignore=shutil.ignore_patterns("ca.key"), dirs_exist_ok=True)
    for name in MEMBERS:
        start(name)
    wait_state("host0", "joined")


def lose(*folders):
    for name in MEMBERS:
        stop(name)
    gt("down", "--drop-replicas")
    for folder in folders:
        shutil.rmtree(folder)


def revocation_outlasts(wipe):
    """`wipe` ends the cluster and its data, unless it is None."""
    gt("init", "site", "--coordinators", "127.0.0.2,127.0.0.3,127.0.0.4", "--hosts", "127.0.0.5,127.0.0.6",
       "--heap", "64MiB", "--state", os.path.abspath("state"), show=False)
    distribute_and_start()
    gt("certificates", "revoke", "host1")
    if wipe:
        wipe()
        distribute_and_start()
    start("host1")
    wrote = gt("rules", "insert", 66, rule(66), "--host", "host1", "--timeout", 3, ok=False).returncode == 0
    gt("rules", "insert", 1, rule(1), "--host", "host0")
    return not wrote, f"the revoked key {'changes' if wrote else 'cannot change'} the rules"
