"""client.py ROLE ID SEED [HOST]: one client of a run, on that host or else through the servers."""
import random
import sys
from functools import partial

from history import modules
from history.caller import Caller, deck
from history.command_client import command, tour, unlucky_command, watch
from history.library_client import library
from history.python_client import python


def main(role, id, seed, host=None):
    random.seed(seed)
    Caller.process = int(id)
    if role == "tour":
        return tour()
    changes = deck(change=30, sync=1)
    whole_tables = deck(list=8, load=4, rollback=3, counters=4, change=4, large=1)
    commands = deck(edit=14, stream=8, revision=6, list=6, lookup=10, diff=3, counters=5, rollback=1, load=2)
    calls = deck(stream=24, change=30, list=6, lookup=6, diff=2, counters=6, tables=4, create=2, delete=1, load=3, rollback=2, large=1)
    administration = deck(create=5, delete=1, tables=3, set=3, get=4)
    risks = deck(load=4, rollback=2, stream=2, edit=1, set=2, delete=1, create=1)
    step = {
        "writer": lambda: library(host, changes, 500 // (1 + int(host[4:])), "main"),
        "side-writer": lambda: library(host, changes, 100 // (1 + int(host[4:]))),
        "admin": lambda: library(host, whole_tables, 2),
        "commands": lambda: command(host, commands, 10),
        "operator": lambda: command(host, administration, 2),
        "unlucky": lambda: unlucky_command(host, risks),
        "watch": lambda: watch(host),
        "python": lambda: python(calls),
        "unlucky-python": lambda: python(calls, is_unlucky=True),
        "guest": lambda: python(deck(stream=2, change=2, list=1, lookup=1, load=1), f"guest{id}"),
        **{name: partial(play, host) for name, play in modules.merged("ROLES").items()},
    }[role]
    while True:
        step()


if __name__ == "__main__":
    main(*sys.argv[1:])
