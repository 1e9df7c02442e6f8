"""Checks the record of a run against a model of the table. It shares no code with the product.

The witness gives the order of the changes that took effect. Each is traced to its request by its unique action,
and the model then works out from the requests alone what every verdict, lookup and list must have been."""
import bisect
import itertools
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from auditor.model import Rejection
from history.model import EMPTY, KEYS, MARKER, judge, loaded, table_of, winner

NEVER = float("inf")
APPLIED, REFUSED, UNKNOWN = 0, 1, 2
NOT_MEMBER, REJECTED = 6, 8


def read(folder):
    record = {}
    for file in Path(folder).iterdir():
        text = file.read_text()
        record[file.name] = json.loads("[" + text[: text.rfind("\n") + 1].strip().replace("\n", ",") + "]")
    return record


@dataclass(slots=True)
class Request:
    client: str
    host: str
    kind: str
    sent: int
    condition: int | None
    edits: list = field(default_factory=list)
    tag: int = 0
    fillers: int = 0
    done: float = NEVER
    effect: int = UNKNOWN
    outcome: int | None = None
    rejection: int = 0
    edit: int = 0
    revision: int | None = None
    position: int = 0
    discarded: int | None = None
    reason: str = ""
    landed: tuple | None = None  # its position and revision, by the witness

    def is_streamed(self):
        return self.kind == "change" and self.client.endswith("writer")


class Floor:
    """The highest value that was known before a time."""

    def __init__(self, pairs):
        self.times, self.values = [], []
        for time, value in sorted(pairs):
            if not self.values or value > self.values[-1]:
                self.times.append(time), self.values.append(value)

    def before(self, time):
        return self.values[at - 1] if (at := bisect.bisect_left(self.times, time)) else 0


class Check:
    """Leaves in `broken` each promise with what broke it, and in `counts` how often each was tried."""

    def __init__(self, record):
        self.broken, self.counts = [], Counter()
        self.requests, self.by_tag, self.seen = [], {}, defaultdict(list)
        # By revision:
        self.positions, self.tables, self.changes = [0], [EMPTY], [None]
        self.rollbacks = {}  # by position, the changes that each discarded
        for file, lines in record.items():
            if file not in ("events", "witness"):
                self.read_client(file, lines)
        self.log = self.read_witness(record["witness"])
        if not self.replay():
            return
        for r in self.requests:
            self.check_receipt(r)
        self.check_unclaimed_rollbacks()
        self.find_bounds()
        self.check_order()
        self.check_commands()
        self.check_sections()
        self.check_events(record["events"])

    def expect(self, holds, promise, *what):
        self.counts[promise] += 1
        if not holds:
            self.broken.append((promise, " ".join(map(str, what))[:1500]))
        return holds

    def revision_at(self, position):
        return bisect.bisect_right(self.positions, position) - 1

    def read_client(self, file, lines):
        host, mine, last = file.split(".")[1], {}, 0
        for kind, *words in lines:
            if kind in ("change", "load", "rollback", "sync"):
                r = mine[words[0]] = Request(file, host, kind, words[1], words[-1])
                if kind == "load":
                    r.tag, r.edits, r.fillers = words[2:5]
                elif kind == "change" and words[2]:
                    r.edits, r.tag = words[2], words[2][0][3]
                if r.tag:
                    self.by_tag[r.tag] = r
                self.requests.append(r)
            elif kind in ("done", "synced"):
                r = mine[words[0]]
                self.expect(r.done == NEVER, "one receipt", r)
                r.done, *receipt = words[1:]
                if kind == "synced":
                    r.outcome, r.position = receipt
                    r.effect = APPLIED if r.outcome == 0 else REFUSED
                    continue
                r.effect, r.outcome, r.rejection, r.edit, r.revision, r.position, r.discarded, r.reason = receipt
                if r.kind == "change" and r.position and r.effect != UNKNOWN:
                    self.expect(r.position > last, "receipts in order", r, "after position", last)
                    last = r.position
            else:
                self.seen[kind].append((file, host, *words))
        end = max((line[1] for line in lines if line[0] == "progress"), default=0)
        for r in filter(Request.is_streamed, mine.values()):
            self.expect(r.done != NEVER or end - r.sent < 16e9, "one receipt", "none came for", r)

    def read_witness(self, lines):
        """Returns what it saw at each position. After a restart it may see one again."""
        log, begun = {}, None
        for kind, *words in lines:
            if kind == "start":
                begun = None
            elif kind in ("edit", "switch"):
                if words[0] != begun:
                    begun = words[0]
                    log[begun] = {"steps": [], "switch": kind == "switch", "before": log.get(begun)}
                log[begun]["steps"] += words[1:]
            elif kind == "table" and words[0] in log:
                log[words[0]]["table"] = table_of(words[2])
            elif kind == "changed":
                entry, begun = log[words[0]], None
                entry["revision"], entry["time"] = words[1:]
                if (before := entry.pop("before")) and "revision" in before:
                    parts = {"steps", "revision", "table"} & before.keys() & entry.keys()
                    self.expect(all(before[part] == entry[part] for part in parts), "a replay is the same", words[0])
                    entry["time"] = before["time"]
        return log

    def replay(self):
        """Works out the table at each revision. False if the model cannot follow the witness."""
        image, last_switch = None, 0
        for position, entry in sorted(self.log.items()):
            table, revision = self.tables[-1], len(self.tables)
            self.expect(entry.get("revision", revision) == revision, "revision rises by one", position, revision)
            tag = (winner(entry["table"], MARKER) or [0] * 3)[2] if entry["switch"] else entry["steps"][0][2]
            r = self.by_tag.get(tag)
            if entry["switch"] and (r is None or r.landed):
                self.expect(entry["table"] == image, "a rollback restores", position, entry["table"], image)
                self.rollbacks[position] = revision - 1 - last_switch
                after, r = entry["table"], None
            elif not self.expect(r is not None and not r.landed, "takes effect once", position, r):
                return False
            elif entry["switch"]:
                after, image = entry["table"], table
                self.expect(after == loaded(table, r), "a load's table", position, after, loaded(table, r))
            else:
                after, steps = judge(table, r.edits)
                if not self.expect(steps == entry["steps"], "a change's edits", position, r, entry["steps"], steps):
                    return False
            if r:
                r.landed = position, revision
                self.expect(r.condition in (None, revision - 1), "if-revision", r)
            last_switch = revision if entry["switch"] else last_switch
            self.positions.append(position)
            self.tables.append(after)
            self.changes.append(r)
        return True

    def cause_of_rejection(self, r, at):
        if r.condition not in (None, at):
            return Rejection.OTHER_REVISION, 0
        if r.kind == "rollback":  # check_order() looks for the load that overtook it
            return Rejection.OVERTAKEN, 0
        return judge(self.tables[at], r.edits)[1] if r.kind == "change" else None

    def check_receipt(self, r):
        if r.kind == "sync" or r.effect == UNKNOWN:
            return
        at = self.revision_at(r.position)
        if r.effect == REFUSED:
            self.expect(not r.landed, "refused never takes effect", r)
            if r.outcome == REJECTED and r.position:
                cause = self.cause_of_rejection(r, at)
                right = r.position not in self.log and r.revision == at and cause == (r.rejection, r.edit)
                self.expect(right, "a rejection's cause", r, "model:", at, cause)
        elif r.kind == "rollback":
            discarded = self.rollbacks.get(r.position)
            right = discarded is not None and r.discarded in (None, discarded) and self.changes[at] is None
            right = right and r.revision in (None, at) and r.condition in (None, at - 1)
            self.expect(right, "a rollback's receipt", r, at, discarded)
            self.changes[at], r.landed = r, (r.position, at)
        elif r.edits:
            right = r.landed and r.position in (0, r.landed[0]) and r.revision in (None, r.landed[1])
            self.expect(right, "accepted is in the log", r)
        elif r.position:
            self.expect(r.revision == at and r.condition in (None, at), "an empty change's revision", r)

    def check_unclaimed_rollbacks(self):
        unclaimed = [position for position in self.rollbacks if self.changes[self.revision_at(position)] is None]
        unsure = sorted(r.sent for r in self.requests if r.kind == "rollback" and r.effect == UNKNOWN)
        for position, sent in zip(unclaimed, itertools.chain(unsure, itertools.repeat(NEVER))):
            self.expect(sent < self.log[position].get("time", NEVER), "a rollback was asked for", position)

    def find_bounds(self):
        """What clients had been told at each time, and so what they may see later."""
        self.sent = list(itertools.accumulate((r.sent if r else 0 for r in self.changes), max))
        answered = defaultdict(list)
        for r in self.requests:
            if r.revision and (r.effect == APPLIED or r.effect == REFUSED and r.position):
                answered[r.host].append((r.done, r.revision))
        self.accepted = Floor(itertools.chain(*answered.values()))
        self.on_host = defaultdict(lambda: Floor([]), {host: Floor(pairs) for host, pairs in answered.items()})
        syncs = [r for r in self.requests if r.kind == "sync" and r.effect == APPLIED]
        self.synced = Floor((r.done, r.sent) for r in syncs)
        forced = [each[2:] for each in self.seen["force"]] + [(r.done, r.position) for r in syncs]
        forced += [(each[2], each[5]) for each in self.seen["progress"]]
        revisions = [(time, self.revision_at(position)) for time, position in forced]
        self.in_force = Floor(revisions + [each[2:] for each in self.seen["force-revision"]])

    def least(self, host, time):
        return max(self.on_host[host].before(time), self.in_force.before(time))

    def most(self, time):
        return bisect.bisect_right(self.sent, time) - 1

    def check_order(self):
        loads = [revision for revision, r in enumerate(self.changes) if r and r.kind == "load"]
        newest = {}
        for r in self.requests:
            known = self.accepted.before(r.sent)
            if r.landed:
                self.expect(r.landed[1] > known, "real-time order", r)
            elif r.kind == "change" and r.effect == APPLIED and not r.edits:
                self.expect(known <= r.revision < len(self.tables), "an empty change's revision", r, known)
            elif r.kind == "rollback" and r.effect == REFUSED and "no load" in r.reason:
                self.expect(not any(load <= known for load in loads), "no load to roll back", r)
            elif r.kind == "rollback" and r.effect == REFUSED and "another load" in r.reason:
                self.expect(any(known < load <= self.most(r.done) for load in loads), "a rollback was overtaken", r)
            # A change whose fate was unknown may follow its client's later ones.
            if r.landed and r.is_streamed():
                earlier = newest.get(r.client)
                self.expect(not earlier or earlier.landed < r.landed, "a client's order", earlier, r)
                if r.effect != UNKNOWN:
                    newest[r.client] = r

    def check_commands(self):
        for _, _, time, accepted, _, in_force, freed in self.seen["progress"]:
            self.expect(freed <= in_force <= accepted, "freed, in force, accepted", time, freed, in_force, accepted)
        for file, host, began, ended, revision, dump in self.seen["list"]:
            table, window = table_of(dump), range(self.least(host, began), self.most(ended) + 1)
            fits = [at for at in window if self.tables[at] == table]
            self.expect(fits and revision in (None, *fits), "a list", file, began, window, "labelled", revision, fits)
        for file, host, began, ended, key, rule in self.seen["lookup"]:
            window = range(self.least(host, began), self.most(ended) + 1)
            self.expect(any(winner(self.tables[at], key) == rule for at in window), "a lookup", file, began, rule)

    def check_sections(self):
        floors, keys = Counter(), [*range(1, KEYS + 1), MARKER]
        for file, host, entered, began, ended, low, high, rules, spoiled in self.seen["section"]:
            self.expect(spoiled == 0, "rules stay unchanged", file, entered)
            self.expect(self.synced.before(ended) <= entered, "synchronize waits", file, entered, ended)
            if not self.expect(high or not self.least(host, began), "no reader meets an empty table", file, began):
                continue
            answers = {rule[0]: rule for rule in rules}
            low = max(low, self.least(host, began), floors[file])
            window = range(low, min(max(high + 1, low), len(self.tables) - 1) + 1)
            fits = [at for at in window if all(winner(self.tables[at], key) == answers.get(key) for key in keys)]
            if not self.expect(fits, "a burst is of one revision", file, began, window, rules):
                continue
            floors[file] = fits[0]
            forced = self.in_force.before(ended)
            later = self.tables[window[-1] : forced + 1] if forced > window[-1] else []
            stale = [
                rule
                for rule in rules
                if any(each[0].get(rule[0], {}).get(rule[1]) != tuple(rule[2:]) for each in later)
            ]
            self.expect(not stale, "in force waits", file, "held", stale, "until", ended, "with", forced, "in force")

    def check_events(self, events):
        changes = [r for r in self.requests if r.kind == "change"]
        patience = {}
        for time, kind, *what in events:
            if kind == "final":
                host, revision, dump = what
                right = revision is not None and revision < len(self.tables) and table_of(dump) == self.tables[revision]
                self.expect(right, "replicas agree at the end", host, revision)
            elif kind in ("crash", "stuck"):
                self.expect(False, kind, time, json.dumps(what))
            elif kind == "held":
                began, spared, *fault = what
                served = {r.host for r in changes if r.effect == APPLIED and began + 3e9 < r.done < time}
                self.expect(served >= set(spared), "healthy hosts get updates", set(spared) - served, time, fault)
            elif kind == "client" and what[2] == "writer" and what[4] == "1":
                patience[f"{what[0]}.{what[1]}.writer"] = what[5] * 1e6
        for r in changes:
            if r.client in patience and r.effect != UNKNOWN:
                waited = r.outcome in (0, NOT_MEMBER, REJECTED) or r.done - r.sent > patience[r.client] / 2
                self.expect(waited, "a patient writer waits for room", r, patience[r.client])
