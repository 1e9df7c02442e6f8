"""More tables than a cluster of release 0.7.0 can have, each with a load, which history.placement's judges check.

A third are on every host, a third on one, and a third move together with that module's label."""
import random
from concurrent.futures import ThreadPoolExecutor

from history import placement
from history.forgeries import NoMaterial

OWN_TABLES = tuple(f"crowd-{number}" for number in range(270))
SELECTORS = [], ["--on", "name=host0"], ["--on", "holds=yes"]
ON_EACH_HOST = ("crowd-reader", "crowd-writer")
REMOTE = ("crowd-writer",)

HELD = "each of many tables is held in the end"
REQUIRED = (HELD,)


def some_table():
    return random.choice(OWN_TABLES[-6:] if random.random() < 0.5 else OWN_TABLES)


ROLES = {"crowd-writer": lambda host: placement.write(host, some_table()),
         "crowd-reader": lambda host: placement.read(host, some_table())}


def for_each_table(work):
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, OWN_TABLES))


def begin(run):
    def on_host0(*words):
        done = run.cluster.cli(*words, "--host", "host0", "--timeout", 120)
        assert done.returncode == 0, done.stderr

    def make(table):
        on_host0("tables", "create", table, *SELECTORS[OWN_TABLES.index(table) % 3])
        on_host0("rules", "load", "moved.rules", "--table", table)

    on_host0("host", "label", "host0", "holds=yes")
    for_each_table(make)


def end(run):
    def read_from_a_holder(table):
        for host in placement.HOSTS * 20:
            if placement.read(host, table, timeout=20):
                return
    for_each_table(read_from_a_holder)
    placement.command("host0").note("crowd-read")


def all_are_held(h):
    if h.seen["crowd-read"]:
        since = max(each["t"] for each in h.seen["fault"])
        held = {seen["table"] for seen in h.seen["placed-answer"] if seen["held"] and seen["t"] > since}
        h.expect(held >= set(OWN_TABLES), HELD, set(OWN_TABLES) - held)


JUDGES = (all_are_held,)


def forgeries(f):
    def hold_none():
        if not f.h.seen["crowd-read"]:  # Only the beginning of a long record is forged.
            raise NoMaterial
        return f.everywhere("placed-answer", lambda seen: {"held": False})

    return {HELD: [hold_none]}
