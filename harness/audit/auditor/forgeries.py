"""Each of these alters a sound record of the operators' runs as one fault of the product would have."""
import json
from collections.abc import Callable
from typing import NamedTuple

from .history import Entry, Evidence, Request
from .record import NEVER

Forge = Callable[[Evidence], None]


class Forgery(NamedTuple):
    check: str
    forge: Forge


FORGERIES: dict[str, Forgery] = {}


def caught_by(check: str) -> Callable[[Forge], None]:
    return lambda forge: FORGERIES.update({forge.__name__.replace("_", "-"): Forgery(check, forge)})


def accepted(evidence: Evidence) -> list[Request]:
    return [request for request in evidence.requests if request.revision and request.kind == "edits"]


def entries(evidence: Evidence, kind: str) -> list[Entry]:
    return [entry for watched in evidence.watched.values() for entry in watched if entry["kind"] == kind]


@caught_by("receipts")
def false_refusal(evidence: Evidence) -> None:
    request = accepted(evidence)[0]
    request.revision, request.refusal = None, "there is no root"


@caught_by("receipts")
def lost_change(evidence: Evidence) -> None:
    request = next(request for request in evidence.requests if request.refusal)
    request.revision, request.refusal = 3, None


@caught_by("receipts")
def wrong_blame(evidence: Evidence) -> None:
    next(request for request in evidence.requests if request.refusal).refusal = "edit 1: there is no such rule"


@caught_by("serial")
def reordered(evidence: Evidence) -> None:
    evidence.requests.reverse()


@caught_by("serial")
def wrong_table(evidence: Evidence) -> None:
    next(request for request in accepted(evidence) if request.call["table"] == "main").call["table"] = "ddos"


@caught_by("watch")
def skipped_change(evidence: Evidence) -> None:
    del max(evidence.watched.values(), key=len)[5]


@caught_by("watch")
def repeated_change(evidence: Evidence) -> None:
    watched = max(evidence.watched.values(), key=len)
    watched.insert(5, watched[5])


@caught_by("expiry")
def early_expiry(evidence: Evidence) -> None:
    for request in accepted(evidence):
        request.lines = [line.replace("expires-in ", "expires-in 1s") for line in request.lines]


@caught_by("expiry")
def no_expiry(evidence: Evidence) -> None:
    next(call for call in evidence.calls if "final" in call)["output"].append("999 any action 1 version 1 until 2001-01-01T00:00:00Z")


@caught_by("whole")
def half_a_large_change(evidence: Evidence) -> None:
    request = max(accepted(evidence), key=lambda request: len(request.lines))
    request.lines = [*request.lines, "insert 998 any"]


@caught_by("whole")
def short_address(evidence: Evidence) -> None:
    for packet in evidence.packets:
        packet["src"] &= ~(1 << 48)


@caught_by("whole")
def lost_comment(evidence: Evidence) -> None:
    for call in evidence.answered("rules", "list"):
        call["output"] = [line.partition(" comment ")[0] for line in call["output"]]


@caught_by("tables")
def revived_table(evidence: Evidence) -> None:
    next(call for call in evidence.answered("rules", "list") if call.get("holds") == [])["output"].append("1 any action 0 version 1")


@caught_by("intact")
def reused_block(evidence: Evidence) -> None:
    bursts = evidence.record.events["burst"]
    bursts.append(next(burst for burst in bursts if burst.end != NEVER)._replace(d=0))


@caught_by("fresh")
def table_goes_back(evidence: Evidence) -> None:
    bursts = evidence.record.events["burst"]
    bursts.append(bursts[0]._replace(begin=evidence.record.finish, end=evidence.record.finish))


@caught_by("staleness")
def never_stale(evidence: Evidence) -> None:
    evidence.record.events["burst"] = [burst._replace(c=0) for burst in evidence.record.events["burst"]]


@caught_by("in-force")
def laggard_in_force(evidence: Evidence) -> None:
    for call in evidence.calls:
        call["words"] = [word.replace("--wait-healthy", "--wait") for word in call["words"]]


@caught_by("healthy")
def unnamed_laggard(evidence: Evidence) -> None:
    for call in evidence.calls:
        call["errors"] = ""


@caught_by("reclaim")
def unchosen_mode(evidence: Evidence) -> None:
    for call in evidence.answered("status"):
        status = json.loads("".join(call["output"]))
        status["cluster"]["local"]["freed"] = status["cluster"]["local"]["applied"]
        call["output"] = [json.dumps(status)]


@caught_by("counters")
def counted_twice(evidence: Evidence) -> None:
    del evidence.record.events["burst"][::20]


@caught_by("counters")
def lost_counts(evidence: Evidence) -> None:
    evidence.record.events["burst"] += evidence.record.events["burst"][::20]


@caught_by("served")
def refused_command(evidence: Evidence) -> None:
    next(call for call in evidence.calls if call.get("must") == "succeed")["status"] = 1


@caught_by("clean-exit")
def crashed_command(evidence: Evidence) -> None:
    evidence.calls[0]["status"] = -6
