"""A cluster with a revoked host, which is begun again from the files that `init` made."""
import os
import shutil

from rig.core import FILE, gt, need, until
from rig.system import rule, start, state, status, stop

MEMBERS = ("coordinator0", "coordinator1", "coordinator2", "host0")


def is_refused():
    return "no new log is begun" in str(status("--host", "coordinator0"))


def start_members():
    """Returns whether they have a log."""
    for name in MEMBERS:
        start(name)
    until(lambda: state("host0") == "joined" or is_refused(), 40, "the coordinators begin a log, or say why not")
    return state("host0") == "joined"


def distribute_and_start():
    shutil.copy("site/cluster.toml", FILE)
    shutil.copytree("site/tls", "tls", ignore=shutil.ignore_patterns("ca.key", "founded-*"), dirs_exist_ok=True)
    return start_members()


def lose(*folders):
    for name in MEMBERS:
        stop(name)
    gt("down", "--drop-replicas")
    for folder in folders:
        shutil.rmtree(folder)


def revocation_outlasts(wipe, needs_log=True):
    """`wipe` ends the cluster and its data, unless it is None. Without `needs_log`, a refusal to start again will do."""
    gt("init", "site", "--coordinators", "127.0.0.2,127.0.0.3,127.0.0.4", "--hosts", "127.0.0.5,127.0.0.6",
       "--heap", "64MiB", "--state", os.path.abspath("state"), show=False)
    need(has_log := distribute_and_start(), "the first start")
    gt("certificates", "revoke", "host1")
    if wipe:
        wipe()
        has_log = distribute_and_start()
    need(has_log or not needs_log, "a second log is begun")
    start("host1")
    wrote = gt("rules", "insert", 66, rule(66), "--host", "host1", "--timeout", 3, ok=False).returncode == 0
    if has_log:
        gt("rules", "insert", 1, rule(1), "--host", "host0")
    return not wrote, f"the revoked key {'changes' if wrote else 'cannot change'} the rules"
