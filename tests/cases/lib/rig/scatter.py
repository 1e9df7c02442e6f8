"""Tables whose rules lie one to a span, though the room counts one span for all of them."""
from rig.core import gt
from rig.system import rule

TABLES = ("main", "a", "b", "c")
NUMBERS = range(1, 15)
RULES_IN_SPAN = 16


def load(table, numbers=NUMBERS, **options):
    rules = "".join(f"{n} {rule(n)}\n" for n in numbers)
    return gt("rules", "load", "-", "--table", table, "--rule-bytes", (2 << 20) // RULES_IN_SPAN, "--wait", stdin=rules, **options)


def start():
    gt("up", "--heap", "128MiB", show=False)
    for table in TABLES:
        if table != "main":
            gt("tables", "create", table)
        load(table)


def scatter(table, *words, **options):
    """One change, under the cap, gives each rule a span's worth of versions."""
    change = "begin\n" + "".join(f"replace {n} action 1\n" * RULES_IN_SPAN for n in NUMBERS) + "commit\n"
    return gt("rules", "apply", "-", "--table", table, "--timeout", 20, *words, stdin=change, **options)
