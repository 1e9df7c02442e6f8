"""Holds what operators, watchers and forwarders were told against the replay of each table. A call's `time` is when it returned."""
import json
import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache, partial
from itertools import pairwise
from typing import NamedTuple

from . import model
from .history import Evidence, Request, Timeline, settled
from .model import Rejection, Rule
from .record import NEVER, Event
from .site import Call
from .traffic import SIGNED, TABLES
from .transaction_judge import Watermark
from .verdict import Judge, group
from .words import read_edit, read_rules

PACKET_BYTES = 100  # as in clients/forwarder_main.cpp
CAUSES = {"the table already has this rule": Rejection.EXISTS, "there is no such rule": Rejection.ABSENT}
EXPIRY_MS = 1000
ON_ITS_WAY_MS = 100  # an expiry that is logged this soon after a deadline may have been made before it
CLOCK_MS = 5  # how well the wall clock and the monotonic one are known to agree


class Burst(NamedTuple):
    """`revisions` are those whose answers it got."""
    event: Event
    host: str
    table: str
    revisions: list[int]


class Claim(NamedTuple):
    """From `time` on, no reader of the table on any host but those spared has a revision before this."""
    time: int
    table: str
    revision: int
    spared: Iterable[str] = ()


def revisions_seen(timeline: Timeline, burst: Event) -> list[int]:
    return [revision for revision in timeline.revisions_of_print.get(burst.a, []) if revision <= burst.b]


def left_out(call: Call) -> set[str]:
    return {name for names in re.findall(r"did not wait for (.*)", call["errors"]) for name in names.split(", ")}


class HistoryJudge(Judge):
    """burst: thread=the table's place, from 1. a=the print of the answers. b=the revision just after. c=the host's staleness.
    d=whether they stayed intact."""

    def __init__(self, evidence: Evidence):
        super().__init__(evidence.record)
        self.evidence = evidence
        self.accepted = {table: Watermark((request.call["time"], request.revision) for request in evidence.requests
                                          if request.revision and request.call["table"] == table) for table in TABLES}
        self.timelines = {table: settled(evidence, table, self._first_contradiction) for table in TABLES}
        self.bursts = [burst for burst in map(self._burst, self.events["burst"])
                       if burst.event.b <= self.timelines[burst.table].last or not self.timelines[burst.table].fault]
        self.hosts = {burst.host for burst in self.bursts}

    def _burst(self, event: Event) -> Burst:
        table = TABLES[event.thread - 1]
        return Burst(event, self.lives[event.process].about["member"], table, revisions_seen(self.timelines[table], event))

    def _window(self, timeline: Timeline, call: Call) -> range:
        """The revisions that a command can have met."""
        return range(self.accepted[timeline.name].before(call["begin"]), bisect_right(timeline.times, call["wall"][1] + CLOCK_MS))

    def _lists(self, timeline: Timeline) -> Iterator[tuple[Call, bool]]:
        """Each list of the table, and whether it is the table at one revision within its command."""
        for call in self.evidence.answered("rules", "list"):
            if call.get("table") == timeline.name:
                lines = read_rules(call["output"])
                rules = {line.number: Rule(**line.stated) for line in lines}
                yield call, len(rules) == len(lines) and any(timeline.holds(revision, rules) for revision in self._window(timeline, call))

    def _rejections(self, timeline: Timeline) -> Iterator[tuple[Request, bool]]:
        """Each change that was refused for a condition, and whether that failed at some revision within its command."""
        for request in timeline.requests:
            rejection = re.fullmatch(r"(?:edit (\d+): )?(.*)", request.refusal or "")
            if rejection and rejection[2] in CAUSES:
                edits = [read_edit(line).logged_at(0) for line in request.lines]
                blamed = CAUSES[rejection[2]], int(rejection[1] or 1) - 1
                yield request, any(model.changed(partial(timeline.rule_at, revision), edits) == blamed
                                   for revision in self._window(timeline, request.call))

    def _first_contradiction(self, timeline: Timeline) -> float:
        """The least revision by which the replay, a list, a refusal or a burst shows the timeline to be wrong."""
        calls = [call for call, fits in self._lists(timeline) if not fits]
        calls += [request.call for request, fits in self._rejections(timeline) if not fits]
        bursts = (event for event in self.events["burst"] if TABLES[event.thread - 1] == timeline.name and not revisions_seen(timeline, event))
        return min([timeline.last + 1 if timeline.fault else NEVER, *(self._window(timeline, call).stop for call in calls),
                    *(event.b for event in bursts)])

    def _confirmed(self, option: str) -> Iterator[tuple[Call, Claim]]:
        for request in self.evidence.requests:
            call = request.call
            if request.revision and option in call["words"] and (call["status"] == 0 or f"ok {request.revision}" in call["output"]):
                yield call, Claim(call["time"], call["table"], request.revision, left_out(call))

    def _reported(self, field: str) -> Iterator[tuple[Call, Request, Claim]]:
        """For each `status` and table, the last change that this position of the host's own covers."""
        for table, timeline in self.timelines.items():
            placed = {request.position: request for request in timeline.requests if request.position}
            positions = sorted(placed)
            for call in self.evidence.answered("status"):
                cluster = json.loads("".join(call["output"])).get("cluster")
                if count := cluster and bisect_right(positions, cluster["local"][field]):
                    request = placed[positions[count - 1]]
                    yield call, request, Claim(call["time"], table, request.revision or 0)

    def _judge_claims(self, claims: list[Claim], what: str) -> None:
        """Each burst that ended after a claim has that claim's revision, or a later one."""
        @cache
        def claimed(host: str, table: str) -> Watermark:
            return Watermark((claim.time, claim.revision) for claim in claims if claim.table == table and host not in claim.spared)

        for event, host, table, revisions in self.bursts:
            if revisions and (least := claimed(host, table).before(event.begin if event.end == NEVER else event.end)):
                self.expect(revisions[-1] >= least,
                            lambda: f"{self.span(event)} on {host} had revision {revisions[-1]} of {table} when {least} was {what}")

    def check_clean_exit(self) -> None:
        """No agent or forwarder ends by itself, and no command crashes or hangs."""
        for life in self.lives.values():
            self.expect(life.killed or life.about["role"] == "watcher" and life.status > 0,
                        lambda: f"p{life.id} ({life.about['role']}) ended with status {life.status}")
        for call in self.evidence.calls:
            self.expect(call["status"] in (0, 1, 2, -9) and "hung" not in call,
                        lambda: f"{call['words']} on {call['host']} ended with {call['status']} at {self.at(call['time'])}")

    def check_serial(self) -> None:
        """Every revision is a change that was sent and met its conditions, in its command's order, after all that had been
        answered, and at a time within its command."""
        for table, timeline in self.timelines.items():
            self.expect(not timeline.fault, lambda: timeline.fault)
            effective = (request for request in timeline.requests if request.places)
            for requests in group(effective, lambda request: request.call["author"]).values():
                last = self.accepted[table].before(requests[0].call["begin"])
                for request in requests:
                    self.expect(request.places[0] > last, lambda: f"{request} made revision {request.places[0]}, not one after {last}")
                    last, (begin, end) = request.places[0], request.call["wall"]
                    if last <= timeline.last:
                        self.expect(begin - CLOCK_MS <= timeline.times[last] <= (end + CLOCK_MS if request.revision else NEVER),
                                    lambda: f"{request} ran from {begin} to {end}, but has the time {timeline.times[last]}")

    def check_receipts(self) -> None:
        """An accepted change took effect once, at its revision, a refused one never, and an unknown one at most once.
        A rejection names the edit and the condition that failed at some revision within its command."""
        for timeline in self.timelines.values():
            for request in timeline.requests:
                true = request.places == [request.revision] if request.revision else len(request.places) <= (request.refusal is None)
                self.expect(true, lambda: f"{request} was answered {request.revision or request.refusal}, and made {request.places}")
            for request, fits in self._rejections(timeline) if not timeline.fault else ():
                self.expect(fits, lambda: f"{request} was refused with '{request.refusal}', which is so in none of "
                                          f"{self._window(timeline, request.call)}")

    def check_watch(self) -> None:
        """A watcher prints each revision after the one that it was given, once, as every other does, with what was sent and by whom."""
        for watcher, entries in self.evidence.watched.items():
            about = self.lives[watcher].about
            for earlier, entry in pairwise([{"revision": about["after"]}, *entries]):
                self.expect(entry == self.timelines[about["table"]].entries.get(earlier["revision"] + 1),
                            lambda: f"p{watcher} on {about['member']} printed {str(entry)[:200]} after revision {earlier['revision']}")
        for timeline in self.timelines.values():
            for revision, request in timeline.causes.items():
                entry = timeline.entries[revision]
                author = r"controller/{author}@host\d+" if request.call["host"] == "remote" else "{author}@{host}"
                self.expect(re.fullmatch(author.format(**request.call), entry["author"])
                            and list(map(read_edit, entry["edits"])) == (timeline.edits_of(revision) if request.kind == "edits" else []),
                            lambda: f"{request}, which was {request.lines[:5]}, was printed as {str(entry)[:600]}")

    def check_expiry(self) -> None:
        """A rule expires no earlier than the deadline that it has then. In the calm at the end, none is a second overdue.
        Nor does one from a load or a rollback stay overdue through a second of its table's expiries, in which a lost one is sent again."""
        for table, timeline in self.timelines.items():
            for revision, time in enumerate(timeline.times[1:], 1):
                for edit in timeline.edits_of(revision) if timeline.entries[revision]["kind"] == "expiry" else []:
                    rule = timeline.rule_at(revision - 1, edit.number)
                    self.expect(rule and rule.until is not None and rule.until <= time and edit.verb == "delete",
                                lambda: f"revision {revision} of {table} expired rule {edit.number} at {time}, but it was {rule}")
            expiries = [revision for revision in range(1, timeline.last + 1) if timeline.entries[revision]["kind"] == "expiry"]
            for number, due, revisions in timeline.switched_in():
                beside = expiries[bisect_left(expiries, revisions.start):bisect_left(expiries, revisions.stop)]
                passed = [timeline.times[revision] for revision in beside if timeline.times[revision] > due + ON_ITS_WAY_MS]
                self.expect(not passed or passed[-1] - passed[0] <= EXPIRY_MS,
                            lambda: f"rule {number} of {table}, from revision {revisions.start}, was due at {due}, "
                                    f"but the expiries from {passed[0]} to {passed[-1]} left it")
        for call in self.evidence.answered("rules", "list"):
            for line in read_rules(call["output"]) if "final" in call else []:
                self.expect(line.stated.get("until", NEVER) > call["wall"][0] - EXPIRY_MS,
                            lambda: f"rule {line.number} of {call['table']} on {call['host']} has not expired")

    def check_whole(self) -> None:
        """A burst's answers are the first matches at one revision. A list is the table at one revision within its command."""
        for event, host, table, revisions in self.bursts:
            self.expect(revisions, lambda: f"the answers of {self.span(event)} on {host} fit no revision of {table} up to {event.b}")
        for table, timeline in self.timelines.items():
            for call, fits in self._lists(timeline) if not timeline.fault else ():
                self.expect(fits, lambda: f"{call['host']}'s list of {table} at {self.at(call['time'])} is none of "
                                          f"{self._window(timeline, call)}")

    def check_tables(self) -> None:
        """A new table is there for every host and is empty, also under a deleted table's name."""
        for call in self.evidence.calls:
            if "passing" in call:
                listed = call["status"] == 0 and call["holds"] is not None
                self.expect(read_rules(call["output"]) == read_rules(call["holds"]) if listed else call["status"] != 2,
                            lambda: f"{call['words']} on {call['host']} at {self.at(call['time'])} gave {call['output']} {call['errors']}")

    def check_intact(self) -> None:
        """Answers stay as they are until the section ends, in either mode."""
        for event, host, _, _ in self.bursts:
            self.expect(event.d or event.end == NEVER, lambda: f"a rule changed under {self.span(event)} on {host}")

    def check_fresh(self) -> None:
        """No forwarder goes back, nor lags what its host has answered or what an earlier forwarder there saw."""
        for (host, table), bursts in group(self.bursts, lambda burst: (burst.host, burst.table)).items():
            answered = Watermark((request.call["time"], request.revision) for request in self.timelines[table].requests
                                 if request.revision and request.call["host"] == host)
            least = 0
            for event, _, _, revisions in sorted(bursts, key=lambda burst: burst.event.begin):
                if revisions:
                    least = max(least, answered.before(event.begin))
                    self.expect(revisions[-1] >= least,
                                lambda: f"{self.span(event)} on {host} saw revision {revisions[-1]} of {table} after {least}")
                    least = max(least, revisions[0])

    def check_staleness(self) -> None:
        """A host has every change that was accepted longer ago than the staleness that it tells its readers."""
        for event, host, table, revisions in self.bursts:
            if revisions:
                least = self.accepted[table].before(event.begin - event.c)
                self.expect(revisions[-1] >= least,
                            lambda: f"{self.span(event)} on {host} lacked revision {least} of {table}, with a staleness of {event.c} ns")

    def check_in_force(self) -> None:
        """What `--wait` or `status` calls in force has been passed by every reader, on hosts that are away too."""
        claims = [claim._replace(spared=()) for _, claim in self._confirmed("--wait")]
        self._judge_claims(claims + [claim for _, _, claim in self._reported("in_force")], "in force")

    def check_healthy(self) -> None:
        """`--wait-healthy` waits for every host that it does not name, and always for its own."""
        self._judge_claims([claim._replace(spared=set(claim.spared) - {call["host"]}) for call, claim in self._confirmed("--wait-healthy")],
                           "on the healthy hosts")

    def check_reclaim(self) -> None:
        """A host frees a version only after its own readers have passed, and unless `reclaim` may have been "host", everyone's."""
        switches = [call for call in self.evidence.calls if call["words"][:3] == ["settings", "set", "reclaim"]]
        backs = [call for call in switches if call["words"][3] == "cluster" and call["status"] == 0]
        # A switch that got no answer may take effect at any later time.
        narrowed = [(call["begin"], min((back["time"] for back in backs if back["begin"] > call["time"] and call["status"] == 0), default=NEVER))
                    for call in switches if call["words"][3] == "host"]
        claims = []
        for call, request, claim in self._reported("freed"):
            alone = any(begin < call["time"] and request.call["begin"] < end for begin, end in narrowed)
            claims.append(claim._replace(spared=self.hosts - {call["host"]} if alone else ()))
        self._judge_claims(claims, "freed")

    def check_counters(self) -> None:
        """A count is what the forwarders of the hosts that answered have counted since those hosts booted."""
        begun: dict[tuple[str, int, str], list[int]] = defaultdict(list)
        ended = begun.copy()
        for event, host, table, revisions in sorted(self.bursts, key=lambda burst: burst.event.begin):
            if revisions != [0]:
                key = host, self.lives[event.process].about["boot"], table
                begun[key].append(event.begin)
                ended[key] += [event.end] * (event.end != NEVER)
        offs = {(entry["members"][0], entry["boot"]): entry["time"] for entry in reversed(self.record.log["power-off"])}
        for call in self.evidence.answered("rules", "counters"):
            answer, least, most = json.loads("".join(call["output"])), 0, 0
            for boot in self.record.log["boot"]:
                key, off = (boot["member"], boot["boot"], call["table"]), offs.get((boot["member"], boot["boot"]), NEVER)
                if boot["time"] < call["time"] and call["begin"] < off:
                    # A host is also named while its earlier life is silent, and the present one may then have answered.
                    is_named = boot["member"] in answer["missing_hosts"]
                    most += 0 if is_named and boot["boot"] == 1 else bisect_left(begun[key], call["time"])
                    least += 0 if is_named or off < call["time"] else bisect_left(ended[key], call["begin"])
            counts = {rule["number"]: (rule["packets"], rule["bytes"] / PACKET_BYTES) for rule in answer["rules"]}
            for number in SIGNED if not self.timelines[call["table"]].fault else ():
                self.expect(all(least <= count <= most for count in counts.get(number, [0])),
                            lambda: f"rule {number} of {call['table']} had counted {least} to {most} at {self.at(call['time'])}, "
                                    f"but {call['host']} said {counts.get(number)} without {answer['missing_hosts']}")

    def check_served(self) -> None:
        """A command that the run knows the outcome of has it: an emergency edit at the cap succeeds, and a live host's removal fails."""
        for call in self.evidence.calls:
            if "must" in call:
                self.expect((call["status"] == 0) == (call["must"] == "succeed"),
                            lambda: f"{call['words']} on {call['host']} must {call['must']}: {call['output'][:1]} {call['errors']}")

    def check_contested(self) -> None:
        """The run means nothing unless each kind of change took effect, and some were refused."""
        kinds = {entry["kind"] for timeline in self.timelines.values() for entry in timeline.entries.values()}
        self.expect(kinds == {"edits", "expiry", "load", "rollback"}, lambda: f"there were only {kinds}")
        self.expect(any(request.refusal for request in self.evidence.requests), lambda: "nothing was refused")
