"""Asks about a table's past and undoes changes, through the commands and Python, and judges the answers."""
import bisect
import json
import random
import re
import sys
import time
from pathlib import Path

from auditor.model import Change, Edit
from history.caller import LASTING, PASSING, servers
from history.command_client import Command
from history.model import KEYS, MANY, digest_of, match_text, rule_text, time_text, time_value
from history.python_client import Program
from history.reads import answered, author_of
from history.record import APPLIED, REFUSED, UNKNOWN
from rig.core import need
from rig.served import gracetree

QUIET = range(100, 104)  # Only the clients of this module edit these rules, so their reverts often succeed, and sometimes race.
STILL = "still"  # Only they use this table, too.
TABLES = LASTING + PASSING + [STILL] * 4
CONFLICT = re.compile(r"revision (\d+), by .* has touched")
RACE = re.compile("has changed since|table is at revision")
RANGE = re.compile(r"it has revisions (\d+) to (\d+)")


def now_ms():
    return time.time_ns() // 10**6


def summary(revision, kind, ms, author, before, after):
    return [revision, kind, ms, author.rpartition("@")[0], digest_of(before), digest_of(after)]


class PastCommand(Command):
    def __init__(self, host, table):
        super().__init__(host, table, timeout=10)

    def query(self, op, request, words, answer_of):
        id, result = self.send(op, **request), self.run("rules", *words, *self.timed, "--table", self.table)
        if result.returncode:
            self.note("done", id=id, effect=UNKNOWN, reason=result.stderr)
        else:
            self.note("done", id=id, effect=APPLIED, answer=answer_of(result.stdout.splitlines()))

    def list_at(self, op, value):
        words = ["--at-revision", value] if op == "at-revision" else ["--at-time", time_text(value)]
        self.query(op, {"value": value}, ["list", *words], digest_of)

    def history(self, number, since):
        fields = lambda each: (each["revision"], each["kind"], time_value(each["time"]), each["author"], each["before"], each["after"])
        self.query("history", {"value": [number, since]}, ["history", *filter(None, [number]), "--since", time_text(since), "--json"],
                   lambda lines: [summary(*fields(json.loads(line))) for line in lines])

    def revert(self, revision):
        id, result = self.send("revert", value=revision), self.run("rules", "revert", revision, *self.writing)
        if found := re.search(r"at position (\d+)(?:, revision (\d+))?", result.stdout + result.stderr):
            self.note("done", id=id, effect=APPLIED, position=int(found[1]), revision=found[2] and int(found[2]))
        else:
            self.note("done", id=id, effect=UNKNOWN if "may have taken effect" in result.stderr else REFUSED, reason=result.stderr)


class PastProgram(Program):
    def __init__(self, table):
        super().__init__(servers(), "admin", table, timeout=10)

    def call(self, op, value, work):
        self.send(op, value=value)
        with self.client:
            try:
                self.answer(**work())
            except gracetree.Error as error:
                self.answer(REFUSED if op == "revert" else UNKNOWN, reason=str(error))

    def list_at(self, op, value):
        moment = {"revision" if op == "at-revision" else "time_ms": value}
        self.call(op, value, lambda: {"answer": digest_of(self.client.list_rules_at(**moment).rules)})

    def history(self, number, since):
        fields = lambda each: (each.revision, each.kind, each.time_ms, each.author, each.before, each.after)
        self.call("history", [number, since],
                  lambda: {"answer": [summary(*fields(each)) for each in self.client.history(number, since_ms=since)]})

    def revert(self, revision):
        def work():
            receipt = self.client.revert(revision)
            return {name: getattr(receipt, name) for name in ("effect", "position", "revision", "reason")}

        self.call("revert", revision, work)


def caller_for(host, table):
    return PastProgram(table) if not host and random.random() < 0.5 else PastCommand(host, table)


def revision_of(host, table):
    command = PastCommand(host, table)
    return int(command.run("rules", "revision", *command.timed, "--table", table).stdout or 0)


def historian(host):
    time.sleep(random.random() * 0.6)
    table, luck = random.choice(TABLES), random.random()
    if luck < 0.4:
        revision = revision_of(host, table)
        caller_for(host, table).list_at("at-revision", random.choice([revision, revision + 30, *[random.randint(0, revision)] * 4]))
    elif luck < 0.6:
        caller_for(host, table).list_at("at-time", now_ms() - random.choice([0, random.randrange(4000)]))
    else:
        number = random.choice([None, None, 1, random.randint(1, KEYS), random.choice(QUIET), MANY + 1])
        caller_for(host, table).history(number, now_ms() - random.randrange(3000 if number else 500))


def edit_quiet_rules(host, table):
    """Returns the last revision that it made."""
    caller = PastCommand(host, table)

    def line():
        key, verb = random.choice(QUIET), random.choice(["insert", "replace", "replace"])
        rest = random.choice(["", "", " counter", ' comment "c"', " expires-in 2000ms"])
        return f"{verb} {key} {match_text(key, random.choice([0, 0, 0, 3]))}{caller.action()}{rest}"

    deletes = lambda: [f"delete {random.choice(QUIET)}"] * (random.random() < 0.3)
    return max(caller.stream([{"lines": [line(), *deletes()]} for _ in range(4)]), default=None)


def reverter(host):
    time.sleep(random.random() * 0.5)
    table, luck = random.choice(TABLES), random.random()
    if luck < 0.15:
        PastCommand(host, table).ask("load")
    revision = luck > 0.4 and edit_quiet_rules(host, table) or revision_of(host, table)
    caller_for(host, table).revert(max(1, revision - random.choice([0, 0, 0, 1, 20])))


def tour(host):
    """Makes the rarer requests once, so that the shortest run has them."""
    PastCommand(host, table := STILL).ask("create")
    for _ in range(2):
        (caller := PastCommand(host, table)).ask("load", **caller.diff())  # with no deadlines, since an expiry bars its revert
    PastCommand(host, table).revert(revision := revision_of(host, table))
    PastCommand(host, table).revert(revision)
    (caller := PastCommand(host, table)).stream([{"lines": [f"insert {QUIET[0]} {match_text(QUIET[0])}{caller.action()}"]}])
    PastCommand(host, table).revert(revision + 2)
    for number in None, QUIET[0]:
        PastCommand(host, table).history(number, 0)
    for op, value in ("at-revision", revision), ("at-revision", revision + 30), ("at-time", now_ms()):
        PastCommand(host, table).list_at(op, value)
    sys.exit()


def begin(run):
    need(run.start_client("past-tour", run.hosts[0]).wait() == 0, Path("clients.log").read_text()[-2000:])


def numbers_of(step):
    return {edit[0] for edit in step.entry["edits"]}


def difference(step, numbers):
    """The rules with those numbers that the step took out, and those that it put in."""
    old, new = ({(number, rule) for number in numbers for rule in table.rules_of(number)} for table in (step.before, step.after))
    return old - new, new - old


def is_switch(step):
    return step.kind in ("load", "rollback")


def conflicts(first, later):
    return is_switch(first) or is_switch(later) or bool(numbers_of(first) & numbers_of(later))


def after_revert(h, step):
    r, before, entry = step.request, step.before, step.entry
    undone, *later = [h.steps[at] for at in h.lives[before.id][r.value:]] or [None]
    if not h.expect(undone and not any(conflicts(undone, each) for each in later), "a revert undoes no later change", r, undone):
        return None
    if is_switch(undone):
        after = before.switched(undone.before.rules(), entry.get("staged_ms", 0), before)
        return h.expect(entry.get("sum") == after.sum_of_rules, "a revert puts the old table back", r, entry) and after
    old, new = difference(undone, numbers_of(undone))
    kept = {(number, rule.match) for number, rule in old}
    made = sorted([number, rule.action, rule.version, is_gone] for rules, is_gone in ((old, False), (new, True))
                  for number, rule in rules if not is_gone or (number, rule.match) not in kept)
    touched = {number: {rule.match: rule for rule in undone.before.rules_of(number)} for number, *_ in made}
    edits = [Edit("delete" if is_gone else "replace", number, {}) for number, *_, is_gone in made]
    is_right = h.expect(made == sorted(entry["edits"]), "a revert puts the old rules back", r, made[:5])
    return is_right and before.edited(edits, Change(touched, []))


def lives_met(h, r):
    """For each table that the request may have been about: its steps, and the least and the most revision that it may have had."""
    tables = list(filter(None, h.tables_met(r)))
    for id in {table.id for table in tables}:
        revisions = [table.revision for table in tables if table.id == id]
        yield [h.steps[at] for at in h.lives[id]], min(revisions), max(revisions)


def reverts(h):
    for r in (r for r in h.requests if r.op == "revert"):
        lives = [(life[r.value], life[r.value + 1: most + 1]) for life, _, most in lives_met(h, r) if r.value <= most]
        if r.effect == APPLIED:
            step = r.landed and h.steps[r.landed]
            is_needless = any(not is_switch(undone) and not any(difference(undone, numbers_of(undone))) for undone, _ in lives)
            right = r.position == step.position and r.revision in (None, step.after.revision) if step else is_needless
            h.expect(right, "an accepted revert is in the log", r, step)
        elif (named := CONFLICT.search(r.reason)) or RACE.search(r.reason):
            rivals = [each.after.revision for undone, later in lives for each in later if conflicts(undone, each)]
            h.expect(int(named[1]) in rivals if named else rivals, "a revert is refused only for a later change", r, rivals[:3])


def lists(h):
    for r in answered(h, "at-revision"):
        right = any(r.value <= most and life[r.value].after.digest == r.answer for life, _, most in lives_met(h, r))
        h.expect(right, "a list at a revision", r)
    times = [step.entry["ms"] for step in h.steps[1:]]
    for r in answered(h, "at-time"):
        # Changes of that very millisecond may have been logged after the request.
        steps = h.steps[min(h.accepted.before(r.sent), last := bisect.bisect_right(times, r.value)): last + 1]
        steps = [step for step in steps if step is steps[-1] or times[h.index_at(step.position)] == r.value]
        h.expect(any(r.table in step.tables and step.tables[r.table].digest == r.answer for step in steps), "a list at a time", r)
    for r in h.requests:
        if r.op in ("at-revision", "revert") and (kept := RANGE.search(r.reason)):
            first, last = int(kept[1]), int(kept[2])
            right = not first <= r.value <= last and any(least <= last <= most for _, least, most in lives_met(h, r))
            h.expect(right, "only a revision outside the kept range is refused", r)


def summary_of(step, number):
    numbers = [number] if number else [] if is_switch(step) else numbers_of(step)
    old, new = ([rule_text(*each) for each in rules] for rules in difference(step, numbers))
    is_listed = not number or old or new
    return is_listed and summary(step.after.revision, step.kind.replace("change", "edits"), step.entry["ms"], author_of(step) + "@", old, new)


def histories(h):
    for r in answered(h, "history"):
        (number, since), last = r.value, r.answer[-1][0] if r.answer else 0
        wanted = [list(filter(None, (summary_of(step, number) for step in life[1: max(least, last) + 1] if step.entry["ms"] >= since)))
                  for life, least, most in lives_met(h, r) if last <= most]
        h.expect(r.answer in wanted, "a history has each change once", r, [each[:5] for each in wanted])


def forgeries(f):
    revert = lambda test: f.request("revert", lambda r: r.landed and test(f.h.steps[r.landed]))
    of_rules, of_table = lambda: revert(lambda step: not is_switch(step)), lambda: revert(is_switch)
    barred = lambda: f.request("revert", lambda r: CONFLICT.search(r.reason), REFUSED)
    lacked = lambda: f.request("at-revision", lambda r: RANGE.search(r.reason), UNKNOWN)
    steps_at = lambda r, revision: [life[revision] for life, _, most in lives_met(f.h, r) if revision <= most]

    def follows_a_switch(step):
        """The first revision may be undone after later changes, if they all edit other rules."""
        earlier = [f.h.steps[at] for at in f.h.lives[step.before.id][1: step.after.revision]]
        return not is_switch(step) and len(earlier) > 1 and any(map(is_switch, earlier))

    def is_needed(r):
        """A change may leave every rule as it was, and its revert then needs no record."""
        return CONFLICT.search(r.reason) and all(is_switch(step) or step.before.digest != step.after.digest for step in steps_at(r, r.value))

    def is_new(r):
        return r.value and all(step.after.digest != r.answer for step in steps_at(r, r.value - 1))

    return {
        "a revert undoes no later change": [lambda: f.entry_of("send", revert(follows_a_switch), value=1)],
        "a revert puts the old rules back": [lambda: f.witnessed(f.h.steps[of_rules().landed], "edit", rule=[1, 0, 0, 0])],
        "a revert puts the old table back": [lambda: f.witnessed(f.h.steps[of_table().landed], sum=1)],
        "an accepted revert is in the log": [lambda: f.receipt(f.request("revert", is_needed, REFUSED), effect=APPLIED)],
        "a revert is refused only for a later change": [lambda: f.receipt(barred(), reason="revision 1, by nobody has touched")],
        "a list at a revision": [lambda: f.entry_of("send", r := f.request("at-revision", is_new), value=r.value - 1)],
        "a list at a time": [lambda: f.entry_of("send", f.request("at-time", lambda r: r.answer), value=0)],
        "only a revision outside the kept range is refused": [lambda: f.entry_of("send", r := lacked(), value=int(RANGE.search(r.reason)[2]))],
        "a history has each change once": [
            # An only change may have come during the request, so the answer may lack it.
            lambda: f.receipt(r := f.request("history", lambda r: len(r.answer) > 1), answer=r.answer[1:]),
            lambda: f.receipt(r := f.request("history", lambda r: r.answer), answer=[[*each[:4], each[5], each[5] + 1] for each in r.answer]),
        ],
    }


ON_FIRST_HOST = REMOTE = "historian", "reverter"
ROLES = {"historian": historian, "reverter": reverter, "past-tour": tour}
WRITES = {"revert": after_revert}
JUDGES = reverts, lists, histories
REQUIRED = ("a revert puts the old rules back", "a revert puts the old table back", "a revert is refused only for a later change",
            "a list at a revision", "a list at a time", "a history has each change once")
