#!/usr/bin/python3
"""Four promises that no recorded run meets, each on a small cluster of its own."""
import glob
import json
import os
import random
import shutil
import time

from play import SEED

from rig.core import folder, gt, main, need, until
from rig.members import agent, joined, status, stop, write_cluster
from rig.served import Served, serve, start

dice = random.Random(SEED)


def ask(*words, **options):
    return gt(*words, "--timeout", 60, **{"show": False, **options})


def generated(count):
    return gt("rules", "generate", "--count", count, "--seed", dice.randrange(1000), show=False).stdout


def end(*processes):
    stop(*processes)
    gt("down", "--erase", show=False)
    for name in "boss", "detector":
        shutil.rmtree(name, ignore_errors=True)


def watch_from_the_history():
    """Of a placed table, through two rollouts and a move. It must give what a watch gave at the time."""
    served = Served(2, early_checkpoint_bytes=65536)
    change = lambda *words, **more: ask("rules", *words, "--table", "ddos", "--host", "host0", **more)
    watch = lambda *way: start("rules", "watch", "--json", "--from-revision", 0, "--table", "ddos", *way)
    read = lambda watcher, count: [json.loads(watcher.stdout.readline() or "null") for _ in range(count)]
    ask("tables", "set", "ddos", "--on", "name=host0")
    live = watch("--host", "host0")
    change("load", "-", stdin="1 dst 10.0.0.0/8 action 1\n")
    for last_step in "abort", "promote", None:
        change("load", "-", "--stage", "name=host0", stdin="1 dst 11.0.0.0/8 action 2\n")
        change("insert", dice.randrange(2, 10**6), "dst 2001:db8::/32", "counter")
        change("rollout", "widen", "all")
        if last_step:
            change("rollout", last_step)
    early = read(live, int(change("revision").stdout))
    change("apply", "-", stdin="replace 1 action 1\n" * 12_000)
    ask("tables", "set", "ddos", "--on", "name=host1")
    total, watchers = len(early) + 12_000, [watch("--host", "host1"), watch("--server", served.address, "--credentials", "boss")]
    for got in (read(watcher, total) for watcher in watchers):
        if got[: len(early)] != early or [each and each["revision"] for each in got] != list(range(1, total + 1)):
            return f"the history gave {got[:len(early)]}, and the host gave {early}"
    end(live, *watchers, *served.servers, *served.agents.values())


def server_killed_in_a_backup():
    """The folder gets the whole backup or nothing."""
    served, kills = Served(1, heap_bytes=1 << 30), 0
    ask("rules", "load", "-", "--table", "ddos", stdin=generated(400_000))
    server, address = served.servers[0], served.address
    for number in range(6):
        command = start("backup", "create", name := f"backup{number}", "--server", address, "--credentials", "boss", "--timeout", 10)
        awaited = [f"{folder('host0')}/backup/*/*", f"{name}.partial-*/*"][number % 2]
        until(lambda: glob.glob(awaited) or command.poll() is not None, 60, step=0.001)
        stop(server)
        kills += command.wait() != 0
        is_whole = os.path.exists(name) and "400000 rules" in gt("backup", "verify", name, ok=False, show=False).stdout
        if is_whole != (command.returncode == 0) or os.path.exists(name) != is_whole or glob.glob("*.partial-*"):
            return f"the command ended with {command.returncode}, and left {glob.glob(name + '*/*')}"
        server, address = serve("host0")
    need(kills, "a server is killed as it sends")
    ask("backup", "create", "last", "--server", address, "--credentials", "boss")
    if left := glob.glob(f"{folder('host0')}/backup/*"):
        return f"the servers have left {left}"
    end(server, *served.agents.values())


def move_to_a_host_without_memory():
    """It is refused, and the table stays where it was."""
    write_cluster(2, 1, heap_bytes=1 << 30)
    small = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs -o size=100M shm /dev/shm; exec "$@"', "-"]
    agents = [agent("coordinator0"), agent("host0"), agent("host1", small)]
    joined("host0", "host1", seconds=60)
    there = "--host", "host0"
    ask("tables", "create", "edge", "--on", "name=host0", *there)
    ask("host", "label", "host0", "role=edge", *there)
    ask("tables", "set", "edge", "--on", "role=edge", *there)
    ask("rules", "load", "-", "--table", "edge", "--rule-bytes", 4096, *there, stdin=generated(50_000))
    for move in ("tables", "set", "edge", "--on", "name=host1"), ("host", "label", "host1", "role=edge"):
        done = ask(*move, *there, ok=False, show=True)
        edit = ask("rules", "replace", 1, "--action", 7, "--table", "edge", "--wait", *there, ok=False)
        table = json.loads(ask("tables", "list", "--json", *there).stdout)["tables"][1]
        if "memory" not in done.stderr or edit.returncode or table["placed_on"] != ["role=edge"]:
            return f"`{' '.join(move)}` gave {done.stdout + done.stderr}, an edit gave {edit.stderr}, and the table is {table}"
    end(*agents)


def checkpoint_larger_than_the_history():
    """The history says what it lacks, and gives no wrong answer."""
    served = Served(1, history_bytes=1 << 20, early_checkpoint_bytes=65536, checkpoint_bytes=1 << 20)
    ask("rules", "load", "-", "--table", "ddos", stdin=generated(150_000))

    def problem():
        ask("rules", "apply", "-", "--table", "ddos", stdin="".join(f'replace {n} comment "{os.urandom(100).hex()}"\n' for n in range(1, 2000)))
        time.sleep(0.2)
        return status("coordinator0")["local"]["history_problem"]

    said, listed = until(problem, 60), ask("rules", "list", "--at-revision", 1, "--table", "ddos", ok=False)
    if "raise history_bytes" not in said or "history_bytes" not in listed.stderr:
        return f"the status says `{said}`, and a list gives `{listed.stderr}`"
    end(*served.servers, *served.agents.values())


def case():
    corners = watch_from_the_history, server_killed_in_a_backup, move_to_a_host_without_memory, checkpoint_larger_than_the_history
    for corner in corners:
        if corner.__name__ in os.environ.get("CORNERS", corner.__name__) and (wrong := corner()):
            return False, f"{corner.__name__}: {wrong}"
    return True, ", ".join(corner.__name__.replace("_", " ") for corner in corners)


main(case)
