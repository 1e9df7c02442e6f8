"""One placed table, which moves between two hosts by selectors and labels while both edit and load it.

The witness does not hold the table, so the receipts give the order of its changes. Each change has an action of its
own, so a listing tells which changes made it."""
import json
import random
import re
import time

from history.command_client import Command
from history.forgeries import middle
from history.record import APPLIED, REFUSED

TABLE = "moved"
OWN_TABLES = (TABLE,)
ON_EACH_HOST = ("placed-reader", "placed-writer")
REMOTE = ("mover", "placed-writer")
HOSTS = ("host0", "host1")
RULES = 12

WHOLE = "a placed table is whole, and the same on every host"
KEPT = "a placed table has each confirmed change"
WHERE = "a host answers for a table exactly while it is placed there"
REQUIRED = (WHOLE, KEPT, WHERE)


def command(host, table=TABLE, timeout=None):
    return Command(host, table, timeout=timeout or random.choice([2, 5]))


def policy(action):
    return [f"{number} dst 10.0.0.{number} action {action}" for number in range(1, RULES + 1)]


def move(host):
    """Only once every step is in force does it say who holds the table."""
    c, holders = command(host), random.choice([HOSTS[:1], HOSTS[1:], HOSTS])
    holders_first = sorted(HOSTS, key=lambda each: each not in holders)
    steps = [["host", "label", each, f"holds={'yes' if each in holders else 'no'}"] for each in holders_first]
    steps += [["tables", "set", TABLE, "--on", f"name={holders[0]}" if len(holders) == 1 and random.random() < 0.4 else "holds=yes"]]
    c.note("placed", holders=None)
    for step in steps:
        while c.run(*step, *c.way, "--timeout", 60, "--wait").returncode != 0:
            time.sleep(0.1)
    c.note("placed", holders=holders)
    time.sleep(0.3 + random.random() * 0.7)


def write(host, table=TABLE):
    c, action, number = command(host, table), random.randrange(2, 10**9), random.randint(1, RULES)
    if random.random() < 0.03:
        c.write("place-change", {"lines": [None, action]}, "rules", "load", "-", lines=policy(action))
    else:
        c.write("place-change", {"lines": [number, action]}, "rules", "replace", number, "--action", action)
    time.sleep(random.random() * 0.03)


def read(host, table=TABLE, timeout=None):
    c, began = command(host, table, timeout), time.monotonic_ns()
    result = c.run("rules", "list", "--json", "--table", table, *c.timed)
    if result.returncode == 0:
        listed = json.loads(result.stdout)
        c.note("placed-answer", table=table, began=began, held=True, revision=listed["revision"],
               actions=[int(re.search(r"action (\d+)", line)[1]) for line in listed["rules"]])
    elif "which is placed on" in result.stderr:
        c.note("placed-answer", table=table, began=began, held=False)
    time.sleep(0.03)
    return result.returncode == 0


ROLES = {"mover": move, "placed-writer": write, "placed-reader": read}


def begin(run):
    for words in (["tables", "create", TABLE, "--on", "name=host0"], ["rules", "load", "moved.rules", "--table", TABLE]):
        with open("moved.rules", "w") as file:
            file.write("\n".join(policy(1)))
        assert run.cluster.cli(*words, "--host", "host0", "--wait").returncode == 0


def end(run):
    for host in HOSTS:
        read(host)


def contents(h):
    for table in sorted({TABLE} | {seen["table"] for seen in h.seen["placed-answer"]}):
        contents_of(h, table)


def contents_of(h, table):
    requests = {r.lines[1]: r for r in h.own_requests if r.table == table and r.op == "place-change"}
    confirmed = [r for r in requests.values() if r.effect == APPLIED and r.revision]
    h.expect(len({r.revision for r in confirmed}) == len(confirmed), KEPT, "two changes have one revision")
    touches = lambda r, number: r.lines[0] in (None, number)
    by_revision = {}
    for seen in filter(lambda seen: seen["held"] and seen["table"] == table, h.seen["placed-answer"]):
        revision, actions = seen["revision"], seen["actions"]
        if not h.expect(len(actions) == RULES and by_revision.setdefault(revision, actions) == actions, WHOLE, seen):
            continue
        for number, action in enumerate(actions, 1):
            last = max((r for r in confirmed if r.revision <= revision and touches(r, number)), key=lambda r: r.revision, default=None)
            maker = requests.get(action)
            # A change with no receipt can only have taken a revision that no receipt names.
            since = last.revision if last else 1
            has_gap = sum(since < r.revision <= revision for r in confirmed) < revision - since
            is_unconfirmed = maker is not None and maker.effect != REFUSED and not maker.revision and touches(maker, number)
            h.expect(action == (last.lines[1] if last else 1) or is_unconfirmed and has_gap, KEPT, seen, last, maker)


def settled_answers(h):
    """Each answer that began after a move had ended, with the note of that move."""
    notes = sorted(h.seen["placed"], key=lambda note: note["t"])
    for seen in filter(lambda seen: seen["table"] == TABLE, h.seen["placed-answer"]):
        last = next((note for note in reversed(notes) if note["t"] < seen["t"]), None)
        if last and last["holders"] and last["t"] < seen["began"]:
            yield seen, last


def holders(h):
    for seen, last in settled_answers(h):
        h.expect(seen["held"] == (seen["client"].host in last["holders"]), WHERE, seen, last)


JUDGES = (contents, holders)


def forgeries(f):
    def refuse_a_change_that_was_seen():
        seen = {action for each in f.h.seen["placed-answer"] for action in each.get("actions", ())}
        return f.receipt(middle(r for r in f.h.own_requests if r.table == TABLE and r.effect == APPLIED and r.lines[1] in seen), effect=REFUSED)

    def answer_always(held):
        """Only the beginning of a long record is forged, and that may have no answer which this makes wrong."""
        middle(seen for seen, _ in settled_answers(f.h) if seen["held"] != held)
        return f.everywhere("placed-answer", lambda seen: {"held": held, "revision": 1, "actions": []})

    def drop_a_rule():
        middle(seen for seen in f.h.seen["placed-answer"] if seen["held"])
        return f.everywhere("placed-answer", lambda seen: {"actions": seen.get("actions", [0])[1:]})

    def lose_every_change():
        confirmed = {r.lines[1] for r in f.h.own_requests if r.op == "place-change" and r.effect == APPLIED and r.revision}
        middle(seen for seen in f.h.seen["placed-answer"] if confirmed.intersection(seen.get("actions", ())))
        return f.everywhere("placed-answer", lambda seen: {"actions": [1] * RULES})

    return {
        WHOLE: [drop_a_rule],
        KEPT: [refuse_a_change_that_was_seen, lose_every_change],
        WHERE: [lambda: answer_always(False), lambda: answer_always(True)],
    }
