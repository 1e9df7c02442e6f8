"""Tables whose rules lie one to a span, though the room counts one span for all of them."""
from rig.core import LIB, build, gt
from rig.system import domain, hold, rule

TABLES = ("main", "a", "b", "c")
NUMBERS = range(1, 15)
RULES_IN_SPAN = 16


def load(table, numbers=NUMBERS, **options):
    rules = "".join(f"{n} {rule(n)}\n" for n in numbers)
    return gt("rules", "load", "-", "--table", table, "--rule-bytes", (2 << 20) // RULES_IN_SPAN, "--wait", stdin=rules, **options)


def start(heap="128MiB"):
    gt("up", "--heap", heap, show=False)
    load_all()


def load_all():
    for table in TABLES:
        if table != "main":
            gt("tables", "create", table)
        load(table)


def scatter(table, *words, seconds=20, **options):
    """One change, under the cap, gives each rule a span's worth of versions."""
    change = "begin\n" + "".join(f"replace {n} action 1\n" * RULES_IN_SPAN for n in NUMBERS) + "commit\n"
    return gt("rules", "apply", "-", "--table", table, "--timeout", seconds, *words, stdin=change, **options)


def change_behind_a_stall():
    """The verdict of a case in which the heap is full of scattered rules, a reader stalls, and a change is under the cap."""
    holder = build(f"{LIB}/holder.cpp")
    for table in TABLES[:-1]:
        scatter(table, "--wait", seconds=60)
    reader = hold(holder, domain("host0"))
    done = scatter(TABLES[-1], seconds=10, ok=False)
    reader.kill()
    return done.returncode == 0, "the change got: " + done.stdout.strip()
