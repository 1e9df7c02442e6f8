"""An address set that commands and Python change on every host, while lookups ask a rule that names it.

The set's history gives the order of its changes. Each is traced to its request, and the model makes it from that request alone."""
import ipaddress
import json
import random
import re
import subprocess
import time
from functools import cache

from history.caller import Caller, deck, servers
from history.command_client import Command
from history.forgeries import middle
from history.model import time_value
from history.record import APPLIED, NEVER, REFUSED, UNKNOWN, Recorder
from rig.core import need, until
from rig.served import gracetree

SET, TABLE = "feed", "by-set"
OWN_TABLES = (TABLE,)
ON_EACH_HOST = ("set-commands", "set-commands")
REMOTE = ("set-commands", "set-python")

PROBES = [f"10.0.0.{last}" for last in range(1, 48)] + [f"2001:db8::{last:x}" for last in range(1, 24)]
ENTRIES = PROBES + ["10.0.0.0/29", "10.0.0.16/28", "10.0.0.16/30", "2001:db8::8/125"]
CARDS = deck(add=8, remove=6, sync=3, show=3, lookup=10)


@cache
def members(entries):
    networks = [ipaddress.ip_network(each) for each in entries]
    return [int(any(ipaddress.ip_address(probe) in network for network in networks)) for probe in PROBES]


def draw():
    op = next(CARDS)
    count = {"add": random.randint(1, 3), "remove": random.randint(1, 2), "sync": random.randrange(len(ENTRIES) // 2)}.get(op, 0)
    return op, random.sample(ENTRIES, count)


def packet(probe):
    return f"src {probe} dst {probe}"


def by_command(host, op=None, timeout=None):
    c, (op, entries) = Command(host, TABLE, timeout=timeout), (op, []) if op else draw()
    id, writing = c.send(op, lines=entries), [*c.timed, "--author", c.author, *c.wait]
    if op in ("show", "lookup"):
        result = (c.run("sets", "show", SET, "--json", *c.timed) if op == "show" else
                  c.run("rules", "lookup", "-", "--table", TABLE, *c.timed, lines=map(packet, PROBES)))
        if result.returncode:
            return c.note("done", id=id, effect=UNKNOWN, reason=result.stderr)
        if op == "lookup":
            return c.note("done", id=id, effect=APPLIED, answer=[int(each) for each in result.stdout.split()])
        said = json.loads(result.stdout)
        return c.note("done", id=id, effect=APPLIED, revision=said["revision"], answer=said["entries"])
    result = c.run("sets", op, SET, *(["-", "--allow-empty"] if op == "sync" else entries), *writing, lines=entries)
    if found := re.search(r"at position (\d+), revision (\d+)", result.stdout):
        c.note("done", id=id, effect=APPLIED, revision=int(found[2]), value=int(c.wait == ["--wait"]))
    elif "may have taken effect" in result.stderr or "accepted at position" in result.stderr:
        c.note("done", id=id, effect=UNKNOWN, reason=result.stderr)
    else:
        c.note("done", id=id, effect=REFUSED, reason=result.stderr)


def by_python(_):
    c, (op, entries) = Caller(None, TABLE, interface="python"), draw()
    with gracetree.Client(servers(), "admin", TABLE, c.author, random.choice([0.3, 2, 10])) as client:
        id = c.send(op, lines=entries)
        try:
            if op == "lookup":
                return c.note("done", id=id, effect=APPLIED, answer=client.look_up(*map(packet, PROBES)))
            if op == "show":
                listing = client.sets.show(SET)
                return c.note("done", id=id, effect=APPLIED, revision=listing.revision, answer=listing.entries)
            receipt = client.sets.sync(SET, entries, allow_empty=True) if op == "sync" else client.sets.edit(SET, **{op: entries})
            c.note("done", id=id, effect=receipt.effect, revision=receipt.revision, reason=receipt.reason)
        except gracetree.Error as error:
            c.note("done", id=id, effect=REFUSED, reason=str(error))


def paced(play):
    return lambda host: (play(host), time.sleep(0.03))


ROLES = {"set-commands": paced(by_command), "set-python": paced(by_python)}


def begin(run):
    for words in ("sets", "create", SET), ("tables", "create", TABLE), ("rules", "insert", 1, "src", f"@{SET}", "--table", TABLE):
        need(run.cluster.cli(*words, "--wait", "--timeout", 60).returncode == 0, "the set was not made")


def end(run):
    for host in run.cluster.hosts:
        by_command(host, "show", 30)
        by_command(host, "lookup", 30)
    said, words = [], [*run.cluster.inside(run.hosts[0]), "gracetree", "sets", "history", SET, "--json", "--host", run.hosts[0]]
    asked = lambda: said.append(subprocess.run(words, capture_output=True, text=True)) or said[-1].returncode == 0
    need(until(asked, 30), "the set's history cannot be read: " + said[-1].stderr)
    recorder = Recorder("set-history")
    for line in said[-1].stdout.splitlines():
        change = json.loads(line)  # It is noted as of when it was logged, so that the record can be cut short.
        recorder.note("set-change", t=time_value(change["time"]) * 10**6 - time.time_ns() + time.monotonic_ns(), **change)


def made_by(r, before):
    """What the request leaves in the set, or None if it is refused."""
    entries = frozenset(r.lines)
    return entries if r.op == "sync" else before | entries if r.op == "add" else before - entries if entries <= before else None


def replay(h, writes):
    """The set at each revision, and the request that made it."""
    states, makers = [frozenset()], [None]
    for change in h.seen["set-change"][1:]:
        r = writes.get(re.search("client-.*!|$", change["author"])[0])
        if not h.expect(r and r.landed is None and r.effect != REFUSED and change["revision"] == len(states),
                        "a set's change takes effect once", change, r):
            return None
        r.landed, before = len(states), states[-1]
        after = made_by(r, before)
        is_right = after not in (None, before) and (set(change["removed"]), set(change["added"])) == (before - after, after - before)
        if not h.expect(is_right, "a set's change is what was asked", change, r):
            return None
        states.append(after), makers.append(r)
    return states, makers


def requests_of(h):
    return [r for r in h.own_requests if r.table == TABLE]


def judge(h):
    requests = requests_of(h)
    writes = {r.client.name: r for r in requests if r.op in ("add", "remove", "sync")}
    for r in writes.values():
        r.landed = None
    if not (replayed := replay(h, writes)):
        return
    states, makers = replayed
    known = [r for r in requests if r.effect == APPLIED and r.op != "lookup"]
    for r in requests:
        earlier = [each for each in known if each.done < r.sent]
        if r.op == "lookup":  # A host answers as it is, so only what is in force, or what it has told of, binds it.
            earlier = [each for each in earlier if each.value]
        first = max((each.revision for each in earlier), default=0)
        last = next((revision - 1 for revision in range(1, len(states)) if makers[revision].sent > r.done), len(states) - 1)
        if r.effect == REFUSED and "has no entry" in r.reason:
            h.expect(any(made_by(r, each) is None for each in states[first:last + 1]), "a removal is refused for a missing entry", r)
        if r.effect != APPLIED or r.done == NEVER:
            continue
        if r.op == "lookup":
            h.expect(any(r.answer == members(each) for each in states[first:last + 1]), "a burst sees one revision of a set", r, first, last)
        elif h.expect(first <= r.revision <= last and r.landed in (None, r.revision), "a set's revision is the latest", r, first, last):
            state = states[r.revision]
            if r.op == "show":
                h.expect(sorted(r.answer) == sorted(state), "a set's list", r)
            elif r.landed is None:
                h.expect(made_by(r, state) == state, "a set's change is not lost", r)


JUDGES = (judge,)
REQUIRED = ("a set's change is what was asked", "a burst sees one revision of a set", "a set's list")


def forgeries(f):
    requests = requests_of(f.h)
    own = lambda test, effect=APPLIED: middle(r for r in requests if r.effect == effect and test(r))
    changes = lambda: f.h.seen["set-change"][1:]
    is_idle_addition = lambda r: r.op == "add" and not any(r.client.name in each["author"] for each in changes())
    is_refused_removal = lambda r: "has no entry" in r.reason
    is_late_show = lambda r: r.op == "show" and any(each.effect == APPLIED and each.revision and each.done < r.sent for each in requests)

    def rewritten(**fields):
        revision = middle(changes())["revision"]
        return f.altered("set-history", lambda entry: entry.get("revision") == revision, **fields)

    return {
        "a set's change takes effect once": [lambda: rewritten(author="nobody")],
        "a set's change is what was asked": [lambda: rewritten(added=["10.9.9.9"])],
        "a removal is refused for a missing entry": [lambda: f.entry_of("send", own(is_refused_removal, REFUSED), lines=[])],
        "a burst sees one revision of a set": [lambda: f.receipt(own(lambda r: r.op == "lookup"), answer=[1] * len(PROBES))],
        "a set's revision is the latest": [lambda: f.receipt(own(is_late_show), revision=0)],
        "a set's list": [lambda: f.receipt(own(lambda r: r.op == "show"), answer=["10.9.9.9"])],
        "a set's change is not lost": [lambda: f.entry_of("send", own(is_idle_addition), lines=["10.9.9.9"])],
    }
