"""More tables than a cluster of release 0.7.0 can have, each with a load, which history.placement's judges check.

A third are on every host, a third on one, and a third move together with that module's label."""
import random
from concurrent.futures import ThreadPoolExecutor

from history import placement
from history.forgeries import HOUR
from history.record import APPLIED

OWN_TABLES = tuple(f"crowd-{number}" for number in range(270))
SELECTORS = [], ["--on", "name=host0"], ["--on", "holds=yes"]
ON_EACH_HOST = ("crowd-reader", "crowd-writer")
REMOTE = ("crowd-writer",)

HELD = "each of many tables is held in the end, with its last confirmed change"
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
        confirmed = [r for r in h.own_requests if r.op == "place-change" and r.effect == APPLIED and r.revision]
        is_current = lambda seen: all(r.revision <= seen["revision"] for r in confirmed if r.table == seen["table"] and r.done < seen["began"])
        answers = sorted(h.seen["placed-answer"], key=lambda seen: seen["t"])
        last = {seen["table"]: seen for seen in answers if seen["held"] and seen["t"] > since}
        held = {table for table, seen in last.items() if is_current(seen)}
        h.expect(held >= set(OWN_TABLES), HELD, set(OWN_TABLES) - held)


JUDGES = (all_are_held,)


def forgeries(f):
    def hold_none():
        """Only the beginning of a long record is forged, so this adds its end."""
        late = f.h.events[-1]["t"] + HOUR
        return f.added("events", {"k": "fault", "t": late}, {"k": "crowd-read", "t": late + 1})

    return {HELD: [hold_none]}
