#!/usr/bin/env python3
"""Every change that a cluster accepts must be applied, by every member, however full its table is.

Each seed gets a cluster with a small heap, and a history from fill_room.cpp. The members then start afresh, from what the
coordinators have stored, and each host must come to the same rules.
"""
import argparse
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("gracetree")
parser.add_argument("client", help="built from fill_room.cpp")
parser.add_argument("first_seed", type=int, help="from 1000 on, half of the changes are emergencies")
parser.add_argument("seeds", type=int)
parser.add_argument("steps", type=int)
options = parser.parse_args()

HEAPS_MIB = (32, 64, 16, 48, 128, 24)
HANG_SECONDS = 60  # Only ends a run that has failed.


class Breach(Exception):
    pass


def run(*command):
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if done.returncode != 0:
        raise Breach(f"{Path(command[0]).name} {command[1]}: {done.stdout}{done.stderr}".strip())
    return done.stdout


def rules(*words):
    return run(options.gracetree, "rules", *words, "--timeout", HANG_SECONDS)


def play(seed):
    """Returns the client's counts."""
    hosts = 2 if seed % 5 == 0 else 1
    heap_mib = HEAPS_MIB[seed % len(HEAPS_MIB)]
    run(options.gracetree, "up", "--heap", f"{heap_mib}MiB", "--hosts", hosts, "--timeout", HANG_SECONDS)
    counts = run(options.client, seed, options.steps)
    before = rules("list", "--host", "host0")
    run(options.gracetree, "down", "--drop-replicas")
    run(options.gracetree, "up", "--timeout", HANG_SECONDS)
    if any(rules("list", "--host", f"host{index}") != before for index in range(hosts)):
        raise Breach("a host has other rules after the restart")
    # A rollback needs the table that a coordinator had, so its replica has come this far too.
    if heap_mib >= 32:
        rules("load", "/dev/null", "--allow-empty", "--wait", "--host", "host0")
        rules("rollback", "--allow-empty", "--host", "host0")
    return {name: int(count) for name, count in (word.split("=") for word in counts.split())}


totals, failed = Counter(), []
for seed in range(options.first_seed, options.first_seed + options.seeds):
    with tempfile.TemporaryDirectory(prefix="fill-room-") as folder:
        os.environ["GRACETREE_CLUSTER"] = f"{folder}/cluster.toml"
        try:
            totals.update(play(seed))
        except Breach as breach:
            failed.append(seed)
            print(f"seed {seed}: {breach}", flush=True)
            for log in sorted(Path(folder).glob("state/*/agent.log")):
                for line in [line for line in log.read_text().splitlines() if "cannot" in line][-1:]:
                    print(f"    {log.parent.name}: {line}", flush=True)
        finally:
            subprocess.run([options.gracetree, "down", "--erase"], capture_output=True)
unmet = [name for name in ("no_room", "loads", "stalled") if not totals[name]]
print(f"failed seeds: {failed}" if failed else f"the run never met: {unmet}" if unmet else
      ", ".join(f"{count} {name}" for name, count in totals.items()))
sys.exit(1 if failed or unmet else 0)
