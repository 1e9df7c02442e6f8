"""Alters a sound record as a faulty product would have, to show that each check can fail."""
from auditor.model import Rejection
from history import modules, reads
from history.model import QUOTAS
from history.record import APPLIED, NEVER, REFUSED, SECOND, UNKNOWN

HOUR = 3600 * SECOND


class NoMaterial(Exception):
    """The run has nothing that the forgery could alter."""


def middle(items):
    if not (items := list(items)):
        raise NoMaterial
    return items[len(items) // 2]


class Forger:
    """Its methods return a forged copy of the record."""

    def __init__(self, record, sound):
        self.record, self.h = record, sound

    def rewritten(self, file, change):
        """`change` gives the entries that stand for each."""
        return self.record | {file: [each for entry in self.record[file] for each in change(entry)]}

    def altered(self, file, test, **fields):
        return self.rewritten(file, lambda entry: [entry | fields if test(entry) else entry])

    def added(self, file, *entries):
        return self.record | {file: [*self.record.get(file, ()), *entries]}

    def everywhere(self, kind, change):
        middle(entry for entries in self.record.values() for entry in entries if entry["k"] == kind)
        return {file: [entry | change(entry) if entry["k"] == kind else entry for entry in entries] for file, entries in self.record.items()}

    def request(self, op, test=lambda r: True, effect=APPLIED):
        return middle(r for r in self.h.requests if r.op == op and r.effect == effect and test(r))

    def entry_of(self, kind, r, **fields):
        return self.altered(r.client.name, lambda entry: entry["k"] == kind and entry["id"] == r.id, **fields)

    def receipt(self, r, **fields):
        return self.entry_of("done", r, **fields)

    def step(self, kind):
        """A module's own write, such as a revert, has that module's checks and forgeries."""
        plain = (step for step in self.h.steps[1:] if not (step.request and step.request.op in self.h.added_writes))
        return middle(step for step in plain if step.kind == kind and not step.entry["interrupted"])

    def witnessed(self, step, kind="record", **fields):
        return self.altered("witness", lambda entry: (entry["k"], entry["position"]) == (kind, step.position), **fields)

    def repeated(self, step, **fields):
        return self.added("witness", *(each | fields for each in self.record["witness"] if each["position"] == step.position))

    def with_versions(self, kind, change):
        step = self.step(kind)
        return self.witnessed(step, versions=[change(*each) if each[0] == step.after.id else each for each in step.entry["versions"]])

    def burst(self, **fields):
        """One more by a new reader, when all is over."""
        late = self.h.events[-1]["t"] + HOUR
        burst = dict(k="burst", t=late, table_id=0, entered=late, began=late, low=0, high=0, sum=0, exists=1, current_at=late)
        return self.added("reader-0", dict(k="client", t=late, host="host0", interface="reader"), burst | fields)

    def event(self, kind, **fields):
        return self.added("events", {"k": kind, "t": self.h.events[-1]["t"] + HOUR, **fields})

    def counts(self, change):
        reads.counters(self.h)
        middle(range(self.h.counts["a counter's bytes"]))
        return self.everywhere("done", lambda entry: {"answer": [change(*row) for row in entry["answer"]]} if "missing" in entry else {})

    def swapped(self, r):
        """The request is sent before its client's others."""
        head, *rest = self.record[r.client.name]
        return self.record | {r.client.name: [head, *sorted(rest, key=lambda entry: (entry["k"], entry.get("id")) != ("send", r.id))]}

    def killed_early(self, r):
        forged = self.receipt(r, effect=UNKNOWN)
        forged[r.client.name].append({"k": "killed", "t": self.h.sent[r.landed - 1] - 1})
        return forged

    def skipped_event(self):
        seen = self.h.seen["seen"]
        event = middle(b for a, b, c in zip(seen, seen[1:], seen[2:]) if a["client"] is c["client"])
        return self.rewritten(event["client"].name, lambda entry: [entry] * (entry["t"] != event["t"]))

    def late_flow(self):
        late = self.h.events[-1]["t"] + HOUR
        return self.added("events", {"k": "fault", "t": late}, {"k": "repaired", "t": late}, {"k": "fault", "t": late + 3 * SECOND})

    def late_expiries(self):
        """Records with no deadline of their own are logged an hour later, in a run with no fault."""
        plain = {step.position for step in self.h.steps if step.kind == "change" and "expires" not in str(step.request.content())}
        forged = self.rewritten("witness", lambda e: [e | {"ms": e["ms"] + 3_600_000} if "ms" in e and e["position"] in plain else e])
        return self.without_faults(forged)

    def without_faults(self, forged):
        begin = self.h.events[0]
        return forged | {"events": [begin, {"k": "settled", "t": begin["t"]}, {"k": "fault", "t": begin["t"] + HOUR}]}


def forgeries(record, h):
    """For each check, functions that give a record which it must catch."""
    f = Forger(record, h)
    streamed = lambda r: r.client.interface == "library" and r.landed and r.id > 100
    made = lambda: f.request("change", streamed)
    absent = lambda: f.request("change", lambda r: r.rejection == Rejection.ABSENT and r.outcome, REFUSED)
    unconditional = lambda op: f.request(op, lambda r: r.condition is None and r.position)
    empty_after = lambda floor, **burst: [lambda: middle(at for at in floor.values if h.revision_at(0, at) > 1) and f.burst(**burst)]
    polled = lambda what: [lambda: f.event("polled", what=what, began=0, denied_at=4 * SECOND)]
    is_receipt = lambda entry, r: (entry["k"], entry.get("id")) == ("done", r.id)
    instead_of_receipt = lambda r, change: f.rewritten(r.client.name, lambda entry: change(entry) if is_receipt(entry, r) else [entry])
    return {
        "no second receipt": [lambda: instead_of_receipt(made(), lambda entry: [entry, entry])],
        "a receipt comes": [lambda: instead_of_receipt(made(), lambda entry: [{"k": "closed", "t": entry["t"]}])],
        "a replay is the same": [lambda: f.repeated(f.step("change"), ms=1)],
        "a record changes one table": [lambda: f.witnessed(f.step("change"), names=["one", "other"])],
        "takes effect once": [lambda: f.witnessed(f.step("change"), author="client-0!"), lambda: f.witnessed(f.step("load"), author="")],
        "revision rises by one": [lambda: f.with_versions("change", lambda id, revision: [id, revision + 1])],
        "a table's id is new": [lambda: f.with_versions("create", lambda id, revision: [0, revision])],
        "a change's edits": [lambda: f.witnessed(step := f.step("change"), "edit", rule=[*step.entry["edits"][0][:2], 0, 0])],
        "only due rules expire": [lambda: f.witnessed(step := f.step("expiry"), ms=max(step.entry["deadlines"]) - 1)],
        "a load's table": [lambda: f.witnessed(f.step("load"), sum=1)],
        "a rollback's table": [lambda: f.witnessed(f.step("rollback"), sum=1)],
        "a rollback was overtaken": [lambda: f.receipt(f.request("rollback"), rejection=Rejection.OVERTAKEN, t=1)],
        "no load to roll back": [lambda: f.receipt(unconditional("rollback"), reason="there is no load")],
        "only a rollback to nothing is refused as such": [
            lambda: f.receipt(f.request("rollback", lambda r: r.allow_empty), rejection=Rejection.MALFORMED)
        ],
        "no rollback empties a table unasked": [
            lambda: f.entry_of("send", f.request("rollback", lambda r: not h.steps[r.landed].after.rules()), allow_empty=False)
        ],
        "only a new feature waits for an upgrade": [lambda: f.receipt(f.request("load"), reason="run upgrade finish")],
        "a rejection's cause": [
            lambda: f.receipt(absent(), rejection=Rejection.EXISTS),
            lambda: f.receipt(absent(), edit=-1),
            lambda: f.receipt(absent(), rejection=Rejection.OVER_QUOTA),
            lambda: f.receipt(absent(), rejection=Rejection.CHANGED),
            lambda: f.receipt(absent(), rejection=Rejection.NO_TABLE),
            lambda: f.receipt(unconditional("create"), rejection=Rejection.TABLE_EXISTS),
        ],
        "refused never takes effect": [lambda: f.receipt(made(), effect=REFUSED), lambda: f.receipt(f.request("delete"), effect=REFUSED)],
        "accepted is in the log": [
            lambda: f.receipt(absent(), effect=APPLIED),
            lambda: f.receipt(r := made(), revision=r.revision + 1),
            lambda: f.receipt(f.request("change", lambda r: r.bulk), revision=0),
        ],
        "a rollback's count": [lambda: f.receipt(f.request("rollback"), discarded=10**9)],
        "an empty change's revision": [lambda: f.receipt(f.request("change", lambda r: not r.lines), revision=10**9)],
        "if-revision": [lambda: f.entry_of("send", r := made(), condition=r.revision)],
        "if-unchanged-since": [
            lambda: f.entry_of("send", f.request("change", lambda r: r.since and r.landed and meets_an_earlier_change(h, r)), since=0),
            lambda: f.entry_of("send", f.request("change", lambda r: r.since and r.landed), since=10**9),
        ],
        "a table keeps to its quota": [
            lambda: f.request("load", lambda r: r.table in QUOTAS) and f.altered("events", lambda entry: entry is h.settings, quota=1000)
        ],
        "a client keeps to its table": [lambda: f.altered(made().client.name, lambda entry: entry["k"] == "bound", table_id=10**6)],
        "a command's exit code": [lambda: f.receipt(f.request("load", lambda r: r.code == 0), code=1)],
        "a stream's verdicts": [lambda: f.everywhere("stream", lambda entry: {"verdicts": ["ok"] * (entry["sent"] + 1)})],
        "real-time order": [lambda: f.entry_of("send", r := made(), t=r.sent + HOUR)],
        "a client's order": [lambda: f.swapped(last_of_a_client(h))],
        "receipts in order": [lambda: f.swapped(last_of_a_client(h))],
        "a killed caller's switch precedes later changes": [lambda: f.killed_early(f.request("load", lambda r: r.landed > 1))],
        "a revoked client is refused": [lambda: f.event("revoked", t=0, credentials="admin")],
        "only a revoked client is called so": [lambda: f.receipt(absent(), reason="it is revoked")],
        "a patient writer waits for room": [
            lambda: f.receipt(r := f.request("change", lambda r: r.client.patience), effect=REFUSED, outcome=1, t=r.sent)
        ],
        "freed, in force, accepted": [lambda: f.everywhere("progress", lambda entry: {"freed": entry["accepted"] + 1})],
        "nothing crashes": [lambda: f.event("crash")],
        "the cluster recovers": [lambda: f.event("stuck")],
        "a list": [lambda: f.receipt(r := f.request("list"), answer=r.answer + 1)],
        "a diff": [lambda: f.receipt(r := f.request("diff"), answer=r.answer + 1)],
        "a lookup": [lambda: stale_lookup(f)],
        "the list of tables": [lambda: f.receipt(f.request("tables"), answer={})],
        "every host lists its tables at the end": [lambda: f.added(absent().client.name, {"k": "final", "t": 0})],
        "rules stay unchanged": [lambda: f.burst(spoiled=1)],
        "synchronize waits": [lambda: f.burst(entered=middle(h.syncs).sent - 1)],
        "a deleted table has no rules": [lambda: f.burst(table_id=middle(id for id, at in h.deaths.items() if at <= h.least("host0", NEVER)))],
        "a table lasts until it is deleted": [lambda: f.burst(exists=0)],
        "a burst is of one revision": [lambda: f.burst(sum=1)],
        "a reader never goes back": empty_after(h.on_host["host0"]),
        "in force waits": empty_after(h.in_force, began=0),
        "a wait for the healthy waits": empty_after(h.healthy["host0"], began=0),
        "staleness is true": empty_after(h.accepted, began=0),
        "a watch begins with a new change": [lambda: f.everywhere("seen", lambda entry: {"author": "nobody@host0"})],
        "no watch is told of a lost change": [
            lambda: f.entry_of("send", f.request("watch", lambda r: r.done == NEVER, UNKNOWN), reason="given up")
        ],
        "a watch gives each change once": [f.skipped_event],
        "counters are of a table that exists": [lambda: f.entry_of("send", f.request("counters"), table="none")],
        "no count is lost": [lambda: f.counts(lambda number, packets, size: [number, -1, size])],
        "no packet is counted twice": [lambda: f.counts(lambda number, packets, size: [number, packets + len(h.sections) + 1, size])],
        "a counter's bytes": [lambda: f.counts(lambda number, packets, size: [number, packets, size + 1])],
        "a setting is the latest": [lambda: stale_setting(f)],
        "frees flow within 2 s": [f.late_flow],
        "a stalled reader is known in time": polled("a stalled reader"),
        "a silent host is known in time": polled("a silent host"),
        "a revocation is known in time": polled("a revocation"),
        "healthy hosts get updates": [lambda: f.event("held", began=h.events[-1]["t"] + HOUR, spared=["host0"])],
        "a verdict comes within 1 s": [
            lambda: f.without_faults(f.receipt(r := f.request("change", lambda r: streamed(r) and not r.client.patience), t=r.sent + 2 * SECOND))
        ],
        "an expiry comes within 1 s": [f.late_expiries],
        **{check: forges for added in modules.each("forgeries") for check, forges in added(f).items()},
    }


def meets_an_earlier_change(h, r):
    """In a table that has had no load, a new rule is unchanged since revision 0."""
    return h.steps[r.landed].before.first_changed(r.lines, 0) is not None


def last_of_a_client(h):
    made = [r for r in h.requests if r.op == "change" and r.landed and r.position and r.effect == APPLIED]
    return middle(second for first, second in zip(made, made[1:]) if first.client is second.client)


def stale_lookup(f):
    """An answer that had been right only before the lookup began."""
    for r in reads.answered(f.h, "lookup"):
        tables = list(filter(None, f.h.tables_met(r)))
        right = {reads.answers_to(table, r.value)[1] for table in tables}
        for revision in reversed(range(tables[0].revision)):
            if (answer := reads.answers_to(f.h.table_at(tables[0].id, revision), r.value)[1]) not in right:
                return f.receipt(r, answer=answer)
    raise NoMaterial


def stale_setting(f):
    first_made = min((r.done for r in reads.answered(f.h, "set")), default=NEVER)
    return f.receipt(f.request("get", lambda r: r.sent > first_made), answer=f.h.settings["first_value"])
