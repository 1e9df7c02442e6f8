"""Labels and rollouts of one table, through the commands on every host and through the servers.

The witness gives the order of the changes. The model makes each from its request, and so knows each host's side at
every revision. Each policy has numbers of its own, so an answer tells which policy gave it."""
import json
import random
import re
import time
from dataclasses import dataclass, field, replace
from pathlib import Path

from history.command_client import Command
from history.forgeries import middle
from history.record import APPLIED, REFUSED

TABLE = "rolled"
OWN_TABLES = (TABLE,)
ON_EACH_HOST = ("side-reader", "side-editor")
ON_FIRST_HOST = REMOTE = ("releaser",)
HOSTS = ("host0", "host1")
SELECTORS = ("ring=canary", "ring=canary", "name=host0", "name=host1", "ring=canary,name=host1", "all")
COMMON, PACKETS = 4, 24  # Every policy has the rules up to COMMON. Packet N is for destination 10.0.0.N.

TOLD = "a rollout's change is as its receipt says"
BOTH = "an edit during a rollout suits both sides"
LISTS = "a host lists its side"
ANSWERS = "a host's burst is of its side at one revision"
STATUS = "a rollout's status has each host's side"
REQUIRED = (TOLD, BOTH, LISTS, ANSWERS)


def policy(first):
    """{number: (packet, action)}"""
    return {packet if packet <= COMMON else first + packet: (packet, first) for packet in range(1, PACKETS + 1)}


def command(host):
    return Command(host, TABLE, timeout=random.choice([2, 5]))


def releaser(host):
    c, luck, selector = command(host), random.random(), random.choice(SELECTORS)
    if luck < 0.25:
        first = 100 * random.randrange(1, 10**6)
        lines = [f"{number} dst 10.0.0.{packet} action {action}" for number, (packet, action) in policy(first).items()]
        words = ["stage", selector] if luck > 0.03 else ["load", None]
        c.write("arrange", {"lines": [*words, first]}, "rules", "load", "-", *["--stage", selector] * (luck > 0.03), lines=lines)
    elif luck < 0.65:
        words = ["label", random.choice(HOSTS), random.choice(["ring=canary", "ring=stable"])]
        id, result = c.send("arrange", lines=words), c.run("host", *words, *c.timed, "--author", c.author)
        if found := re.search(r"at position (\d+)", result.stdout):
            c.note("done", id=id, effect=APPLIED, position=int(found[1]))
    else:
        words = ["widen", selector] if luck < 0.8 else [random.choice(["promote", "abort"])]
        c.write("arrange", {"lines": words}, "rules", "rollout", *words)
    time.sleep(random.random() * 0.1)


def editor(host):
    """Some edits name a rule that only this host's side has."""
    c = command(host)
    own = c.run("rules", "lookup", "dst 10.0.0.9", "--table", TABLE, *c.timed).stdout.strip()
    number = int(own) if own not in ("", "0") and random.random() < 0.3 else random.randint(1, COMMON)
    action = random.randrange(1, 100)
    c.write("arrange", {"lines": ["replace", number, action]}, "rules", "replace", number, "--action", action)
    time.sleep(random.random() * 0.2)


def read(host):
    c = command(host)
    ask = lambda *words: c.run("rules", *words, "--table", TABLE, *c.timed)
    before, answers, status, after = ask("revision"), ask("lookup", "rolled.trace"), ask("rollout", "status", "--json"), ask("list", "--json")
    if after.returncode != 0:
        return time.sleep(0.1)
    listed = json.loads(after.stdout)
    c.note("side-list", revision=listed["revision"],
           rules=[[int(line.split()[0]), int(re.search(r"action (\d+)", line)[1])] for line in listed["rules"]])
    if before.returncode == 0 and answers.returncode == 0:
        c.note("side-answers", low=int(before.stdout), high=listed["revision"], numbers=list(map(int, answers.stdout.split())))
    if before.returncode == 0 and status.returncode == 0 and (told := json.loads(status.stdout))["in_progress"]:
        c.note("side-status", low=told["staged_at"], high=listed["revision"], staged=told["staged"]["hosts"], stable=told["stable"]["hosts"])
    time.sleep(0.1)


ROLES = {"releaser": releaser, "side-editor": editor, "side-reader": read}


def begin(run):
    Path("rolled.trace").write_text("".join(f"dst 10.0.0.{packet}\n" for packet in range(1, PACKETS + 1)))
    assert run.cluster.cli("tables", "create", TABLE, "--host", run.hosts[0], "--wait").returncode == 0


def end(run):
    for host in run.cluster.hosts:
        read(host)


@dataclass(frozen=True)
class State:
    revision: int = 0
    stable: dict = field(default_factory=dict)
    staged: dict | None = None
    selectors: tuple = ()
    rings: dict = field(default_factory=dict)

    def is_staged(self, host):
        labels = {f"name={host}", self.rings.get(host), "all"}
        return self.staged is not None and any(set(each.split(",")) <= labels for each in self.selectors)

    def rules_of(self, host):
        return self.staged if self.is_staged(host) else self.stable

    def asks_about_rings(self):
        """A selector that another covers is dropped."""
        terms = [set(each.split(",")) - {"all"} for each in self.selectors]
        return any("ring=canary" in own and not any(other < own for other in terms) for own in terms)

    def after(self, verb, *words):
        """None if the change may not take effect."""
        later, in_rollout = replace(self, revision=self.revision + 1), self.staged is not None
        if verb == "label":
            counts = in_rollout and self.asks_about_rings() and self.rings.get(words[0]) != words[1]
            return replace(later if counts else self, rings=self.rings | {words[0]: words[1]})
        if verb == "replace":
            number, action = words
            if any(number not in side for side in [self.stable, *[self.staged] * in_rollout]):
                return None
            edited = lambda side: side and side | {number: (side[number][0], action)}
            return replace(later, stable=edited(self.stable), staged=edited(self.staged))
        if in_rollout == (verb in ("load", "stage")):
            return None
        return {"load": lambda: replace(later, stable=policy(words[1])),
                "stage": lambda: replace(later, staged=policy(words[1]), selectors=(words[0],)),
                "widen": lambda: replace(later, selectors=(*self.selectors, words[0])),
                "promote": lambda: replace(later, stable=self.staged, staged=None),
                "abort": lambda: replace(later, staged=None)}[verb]()


def states_of(h):
    """The state at each revision, as far as the model can follow the witness."""
    requests = {r.client.name: r for r in h.own_requests if r.table == TABLE and r.op == "arrange"}
    states, landed = [State()], {}
    for entry in h.own_records:
        if (r := requests.get(entry["author"])) is None:
            continue
        revision = dict(zip(entry["names"], entry["versions"]))[TABLE][1]
        state = states[-1].after(*r.lines)
        if entry["interrupted"] and state is None:
            continue
        promise = BOTH if r.lines[0] == "replace" and states[-1].staged is not None else TOLD
        if not h.expect(state is not None and state.revision == revision and r.client.name not in landed, promise, r, entry):
            return states
        states[revision:] = [state]
        landed[r.client.name] = entry["position"], revision
    for name, r in requests.items():
        if r.effect == REFUSED:
            h.expect(name not in landed, TOLD, r)
        elif r.effect == APPLIED and name in landed:
            h.expect(r.position == landed[name][0] and r.revision in (None, landed[name][1]), TOLD, r, landed[name])
        elif r.effect == APPLIED:
            h.expect(r.lines[0] == "label", TOLD, r)  # The witness does not note a label that was there already.
    return states


def sides(h):
    states = states_of(h)
    between = lambda seen: states[seen["low"]: seen["high"] + 1]
    for seen in h.seen["side-list"]:
        rules = states[seen["revision"]].rules_of(seen["client"].host) if seen["revision"] < len(states) else None
        h.expect(rules is not None and seen["rules"] == sorted([number, action] for number, (_, action) in rules.items()), LISTS, seen, rules)
    for seen in h.seen["side-answers"]:
        winners = lambda rules: [next((number for number, (own, _) in rules.items() if own == packet), 0) for packet in range(1, PACKETS + 1)]
        h.expect(any(seen["numbers"] == winners(state.rules_of(seen["client"].host)) for state in between(seen)), ANSWERS, seen)
    for seen in h.seen["side-status"]:
        # Another host may be ahead of the one that asks.
        later = states[seen["low"]:]
        for host in seen["staged"] + seen["stable"]:
            h.expect(any(state.is_staged(host) == (host in seen["staged"]) for state in later), STATUS, host, seen)


JUDGES = (sides,)


def forgeries(f):
    def request(test):
        return middle(r for r in f.h.own_requests if r.table == TABLE and r.effect == APPLIED and r.revision and test(r))

    def edit_in_a_rollout():
        states = states_of(f.h)
        r = request(lambda r: r.lines[0] == "replace" and r.revision < len(states) and states[r.revision].staged)
        return f.entry_of("send", r, lines=["replace", max(states[r.revision].stable), 1])

    return {
        TOLD: [lambda: f.receipt(request(lambda r: r.lines[0] == "stage"), effect=REFUSED),
               lambda: f.receipt(r := request(lambda r: r.lines[0] in ("promote", "abort")), revision=r.revision + 1)],
        BOTH: [edit_in_a_rollout],
        LISTS: [lambda: f.everywhere("side-list", lambda seen: {"rules": [*seen["rules"], [1, 1]]})],
        ANSWERS: [lambda: f.everywhere("side-answers", lambda seen: {"numbers": [*seen["numbers"][:-1], 1]})],
        STATUS: [lambda: f.everywhere("side-status", lambda seen: {"low": 10**9, "stable": ["host0"]})],
    }
