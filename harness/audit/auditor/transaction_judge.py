"""Judges changes, loads, rollbacks and lookups against one serial order.

The replicas say in which order the calls took effect. The judge replays that order on its own model, and then holds every
receipt, lookup and listing against the replay.
"""
from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from collections.abc import Iterable
from enum import IntEnum
from itertools import accumulate

from .model import Rejection
from .policies import EMPTY, Table
from .record import NEVER, Event, Record
from .verdict import Judge, group

# These follow clients/rules_main.cpp and gracetree/classifier/cluster.hpp.
Kind = IntEnum("Kind", "CHANGE LOAD ROLLBACK")
Effect = IntEnum("Effect", "APPLIED REFUSED UNKNOWN", start=0)

Call = namedtuple("Call", "event id kind if_revision effect position revision rejection edit discarded")


class Watermark:
    """The highest value that had been reached by each time."""

    def __init__(self, pairs: Iterable[tuple[float, int]]):
        ordered = sorted(pairs)
        self._times = [time for time, _ in ordered]
        self._highest = list(accumulate([0, *(value for _, value in ordered)], lambda a, b: max(a, b)))

    def before(self, time: float) -> int:
        return self._highest[bisect_left(self._times, time)]


class TransactionJudge(Judge):
    """call: a=id b=Kind c=if_revision+1 d=Effect. receipt: a=id b=position c=revision d=cause thread=discarded.
    effect: a=position b=Kind c=id. view: a=print. list, final: a=revision b=rules c=print."""

    def __init__(self, record: Record):
        super().__init__(record)
        self.skew = record.skew
        receipts = {receipt.a: receipt for receipt in self.events["receipt"]}
        self.calls = {event.a: self._call(event, receipts.get(event.a)) for event in self.events["call"]}
        self.claims = {position: {(claim.b, claim.c) for claim in claims}
                       for position, claims in group(self.events["effect"], lambda claim: claim.a).items()}
        self.positions = [0, *sorted(self.claims)]  # by revision, as are `tables`
        self.tables = [EMPTY]
        self.faults: list[str] = []
        self.discards: dict[int, int] = {}
        self._replay()

    @staticmethod
    def _call(event: Event, receipt: Event | None) -> Call:
        if event.end == NEVER or not receipt:
            return Call(event, event.a, Kind(event.b), event.c - 1, Effect.UNKNOWN, 0, 0, Rejection.NONE, 0, 0)
        return Call(event, event.a, Kind(event.b), event.c - 1, Effect(event.d), receipt.b, receipt.c,
                    Rejection(receipt.d % 256), receipt.d >> 16, receipt.thread)

    def _replay(self) -> None:
        image, switched = None, 0
        for revision, position in enumerate(self.positions[1:], 1):
            (kind, id_), table = min(self.claims[position]), self.tables[-1]
            result = table.changed(id_) if kind == Kind.CHANGE else table.loaded(id_) if kind == Kind.LOAD else image
            if not isinstance(result, Table):
                self.faults.append(f"{Kind(kind).name} {id_:x} took effect at position {position}, but should have failed: {result}")
                result = table
            if kind != Kind.CHANGE:
                self.discards[position], switched = revision - 1 - switched, revision
            image = table if kind == Kind.LOAD else image
            self.tables.append(result)

    def revision_at(self, position: int) -> int:
        return bisect_right(self.positions, position) - 1

    def member_of(self, event: Event) -> str:
        return self.lives[event.process].about["member"]

    def name(self, call: Call) -> str:
        return (f"{call.kind.name} {call.id:x} by {self.span(call.event)}, answered {call.effect.name} {call.rejection.name} "
                f"at position {call.position} and revision {call.revision},")

    def applied(self) -> list[Call]:
        return [call for call in self.calls.values() if call.effect == Effect.APPLIED]

    def check_serial(self) -> None:
        """Replicas agree on one order, which keeps each client's, and that of calls that did not overlap."""
        for position, claims in self.claims.items():
            self.expect(len(claims) == 1 and all(kind == Kind.ROLLBACK or id_ in self.calls for kind, id_ in claims),
                        lambda: f"position {position} held {claims}")
        answered = Watermark((call.event.end, call.position) for call in self.applied())
        for calls in group(self.applied(), lambda call: call.event.process).values():
            for earlier, later in zip([None, *calls], calls):
                self.expect(later.position > max(earlier.position if earlier else 0, answered.before(later.event.begin - self.skew)),
                            lambda: f"{self.name(later)} overtook an earlier call")

    def check_receipts(self) -> None:
        """What is called applied took effect once, with that revision, and met its conditions. What is called refused never did,
        and a rejection names the condition that fails at its place in the order."""
        for fault in self.faults:
            self.expect(False, lambda: fault)
        places = defaultdict(list)
        for position, claims in self.claims.items():
            for kind, id_ in claims:
                places[id_ if kind != Kind.ROLLBACK else None].append(position)
        rollbacks = set(places[None])
        for call in self.calls.values():
            found = places[call.id] if call.kind != Kind.ROLLBACK else list(rollbacks & {call.position})
            allowed = {Effect.APPLIED: found == [call.position], Effect.REFUSED: not found, Effect.UNKNOWN: len(found) <= 1}
            self.expect(allowed[call.effect], lambda: f"{self.name(call)} took effect at {found}")
            for position in found:
                revision = self.revision_at(position)
                self.expect(call.if_revision in (-1, revision - 1) and (call.effect != Effect.APPLIED or call.revision == revision),
                            lambda: f"{self.name(call)} asked for revision {call.if_revision} and made {revision}")
                if call.kind == Kind.ROLLBACK and call.effect == Effect.APPLIED:
                    self.expect(call.discarded == self.discards[position],
                                lambda: f"{self.name(call)} discarded {self.discards[position]} changes, but said {call.discarded}")
            if call.rejection:
                self.judge_rejection(call)
        unclaimed = rollbacks - {call.position for call in self.applied()}
        unsure = sum(call.kind == Kind.ROLLBACK and call.effect == Effect.UNKNOWN for call in self.calls.values())
        self.expect(len(unclaimed) <= unsure, lambda: f"nobody asked for the rollbacks at {sorted(unclaimed)}")

    def judge_rejection(self, call: Call) -> None:
        """A load may be rejected before it is sent, and then has no position."""
        revision = self.revision_at(call.position) if call.position else call.revision
        if call.rejection == Rejection.OVERTAKEN:
            fair = call.kind == Kind.ROLLBACK and any(
                other.kind == Kind.LOAD and other.effect != Effect.REFUSED and other.event.end > call.event.begin - self.skew
                and other.event.begin < call.event.end + self.skew for other in self.calls.values())
        elif call.if_revision not in (-1, revision):
            fair = call.rejection == Rejection.OTHER_REVISION and call.revision == revision
        else:
            fair = (call.kind == Kind.CHANGE and call.revision == revision
                    and self.tables[revision].changed(call.id) == (call.rejection, call.edit))
        self.expect(fair, lambda: f"{self.name(call)} asked for revision {call.if_revision}, met {revision}, and blames edit {call.edit}")

    def _dated_views(self) -> Iterable[tuple[Event, list[int]]]:
        revisions = defaultdict(list)
        for revision, table in enumerate(self.tables):
            revisions[table.view].append(revision)
        return ((view, revisions.get(view.a, [])) for view in self.events["view"])

    def check_whole(self) -> None:
        """A burst of lookups, a listing and each replica's last state are each the table at one revision."""
        for view, revisions in self._dated_views():
            self.expect(revisions, lambda: f"the lookups of {self.span(view)} on {self.member_of(view)} fit no revision")
        for listing in self.events["list"] + self.events["final"]:
            self.expect(listing.a < len(self.tables) and self.tables[listing.a].listing() == (listing.b, listing.c),
                        lambda: f"the {listing.b} rules of {self.span(listing)} on {self.member_of(listing)} are not revision {listing.a}")
        gone = {name for entry in self.record.log["left"] for name in entry["members"]}
        ended = {self.member_of(final) for final in self.events["final"] if final.a == len(self.tables) - 1}
        missing = set(self.record.log["settings"][0]["members"]) - gone - ended
        self.expect(not missing, lambda: f"{sorted(missing)} did not end at revision {len(self.tables) - 1}")

    def check_fresh(self) -> None:
        """A reader never goes back, nor sees less than is in force anywhere or than its own host has answered."""
        in_force = Watermark((claim.begin, self.revision_at(claim.a)) for claim in self.events["inforce"])
        local = {host: Watermark((call.event.end, self.revision_at(call.position)) for call in calls)
                 for host, calls in group(self.applied(), lambda call: self.member_of(call.event)).items()}
        seen: dict[tuple[int, int], int] = defaultdict(int)
        for view, revisions in self._dated_views():
            reader, host = (view.process, view.thread), local.get(self.member_of(view))
            least = max(seen[reader], in_force.before(view.end - self.skew), host.before(view.begin) if host else 0)
            if revisions:
                self.expect(revisions[-1] >= least, lambda: f"{self.span(view)} on {self.member_of(view)} saw revision {revisions[-1]} after {least}")
                seen[reader] = revisions[min(bisect_left(revisions, least), len(revisions) - 1)]

    def check_leaks(self) -> None:
        """Killed and refused loads leave no block behind."""
        for census in self.events["census"]:
            self.judge_census(census)

    def check_contested(self) -> None:
        """The run means nothing unless each kind of call took effect, and changes were rejected too."""
        for kind in Kind:
            self.expect(any(call.kind == kind for call in self.applied()), lambda: f"no {kind.name} was applied")
        self.expect(any(call.rejection for call in self.calls.values()), lambda: "nothing was rejected")
