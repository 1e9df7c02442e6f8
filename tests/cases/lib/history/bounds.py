"""Judges the bounds on time. Each is lengthened by as long as the machine kept a sleeping thread waiting meanwhile."""
import bisect
import itertools

from history.check import Floor
from history.record import APPLIED, NEVER, SECOND

LONGEST_SECTION = 0.4 * SECOND  # of a reader in actor.cpp
POLLED = {"a stalled reader": 2 * SECOND, "a silent host": 2 * SECOND, "a revocation": 3 * SECOND}


def stopwatch(h):
    lags = h.seen["lag"]
    lost = Floor(zip((each["t"] for each in lags), itertools.accumulate(each["lag"] for each in lags)))
    return lambda began, ended: ended - began - (lost.before(ended + SECOND // 10) - lost.before(began))


def spans_from(h, kind):
    """From each event of that kind to the next fault, with the fault before it."""
    fault, began = None, None
    for each in h.events:
        if each["k"] == kind and not began:
            began = each["t"]
        elif each["k"] == "fault":
            if began:
                yield began, each["t"], fault
            fault, began = each, None


def frees_flow(h):
    """A grace period may wait behind another, and each for a reader's section."""
    elapsed = stopwatch(h)
    waits = sorted([(r.done, r.sent) for r in h.syncs] + [(each["t"], each["request"].sent) for each in h.seen["forced"]])
    for repaired, end, fault in spans_from(h, "repaired"):
        settled = min((each["t"] for each in h.seen["settled"] if each["t"] > repaired), default=end)
        flowed = next((done for done, sent in waits if sent > repaired), NEVER)
        took = elapsed(repaired, min(flowed, settled))
        h.expect(took < 2 * SECOND + 2 * LONGEST_SECTION, "frees flow within 2 s", took / SECOND, fault)


def reports(h):
    elapsed = stopwatch(h)
    for each in h.seen["polled"]:
        h.expect(elapsed(each["began"], each["denied_at"]) < POLLED[each["what"]], each["what"] + " is known in time", each)
    for each in h.seen["held"]:
        window = range(each["began"] + 3 * SECOND, each["t"])
        served = {r.client.host for r in h.requests if r.op == "change" and r.effect == APPLIED and r.done in window}
        h.expect(served >= set(each["spared"]), "healthy hosts get updates", each, served)


def without_faults(h):
    """Expiries come within 0.1 s only as a rule, so they are given 1 s."""
    elapsed, seen_at = stopwatch(h), [step.entry["t"] for step in h.steps[1:]]
    for began, end, fault in spans_from(h, "settled"):
        for r in h.requests:
            if began < r.sent < end and r.op == "change" and r.client.interface == "library" and not r.client.patience and r.done != NEVER:
                h.expect(elapsed(r.sent, min(r.done, end)) < SECOND, "a verdict comes within 1 s", r, "after", fault)
        for step in h.steps[1 + bisect.bisect(seen_at, began): 1 + bisect.bisect(seen_at, end): 50]:
            deadlines = [rule.until for table in step.tables.values() for _, rule in table.few.rules() if rule.until]
            ms, time = step.entry["ms"], step.entry["t"]
            earlier = h.steps[bisect.bisect(seen_at, time - SECOND)].tables  # A rule may be logged after its deadline.
            overdue = {rule.until for table in earlier.values() for _, rule in table.few.rules()}.intersection(deadlines)
            due = max(began, time - (ms - min(overdue, default=ms)) * 10**6)
            h.expect(elapsed(due, time) < SECOND, "an expiry comes within 1 s", step, ms, min(overdue, default=0), "after", fault)


JUDGES = frees_flow, reports, without_faults
