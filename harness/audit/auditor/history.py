"""Reads what the operators sent and got back, and replays each table on the model.

The watchers say only in which order the changes took effect, and when. What a change does is taken from what was sent.
"""
import json
import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cache
from itertools import combinations, pairwise, product
from pathlib import Path
from typing import Any

from . import model
from .model import Edit, Rule
from .policies import WORD, mix
from .record import NEVER, Record
from .site import Call
from .traffic import STAMP, STAMP_MS
from .words import Match, matches, milliseconds, read_edit, read_packet, read_rules

Entry = dict[str, Any]  # a line of `rules watch --json`
Outcome = frozenset[int]  # the numbers that a rollback left out


@dataclass
class Request:
    """One change, load or rollback of a command. One that is neither refused nor given a revision is unknown."""
    call: Call
    kind: str
    lines: list[str]
    revision: int | None = None
    refusal: str | None = None
    position: int | None = None
    places: list[int] = field(default_factory=list)  # the revisions at which it took effect

    def __str__(self) -> str:
        return f"{self.kind} {self.lines[:1]} of {self.call['author']} on {self.call['host']} to {self.call['table']}"


def requests_of(call: Call) -> Iterator[Request]:
    verb = call["words"][1]
    if verb == "apply":
        for edits, verdict in zip(call["changes"], call["output"] + ["unknown"] * len(call["changes"])):
            word, _, rest = verdict.partition(" ")
            yield Request(call, "edits", edits, int(rest) if word in ("ok", "accepted") else None, rest if word == "refused" else None)
        return
    request = Request(call, "edits", call["changes"][0]) if "changes" in call else Request(call, verb, call.get("policy", []))
    if receipt := re.search(r"at position (\d+), revision (\d+)", "".join(call["output"])):
        request.position, request.revision = int(receipt[1]), int(receipt[2])
    elif re.search(r"\brefused:", call["errors"]):
        request.refusal = call["errors"]
    yield request


class Evidence:
    """A run's record, with the watchers' lines."""

    def __init__(self, folder: Path):
        self.record = Record(folder)
        self.calls: list[Call] = self.record.log["call"]
        self.packets = [read_packet(line) for line in (folder / "packets").read_text().splitlines()]
        self.requests = [request for call in self.calls if "author" in call for request in requests_of(call)]
        read = cache(json.loads)
        self.watched: dict[int, list[Entry]] = {
            life.id: [read(line) for line in (folder / f"{life.id}.log").read_bytes().split(b"\n")[:-1] if line.startswith(b"{")]
            for life in self.record.lives.values() if life.about["role"] == "watcher"}

    def answered(self, *words: str) -> list[Call]:
        """The commands that begin with these words, and succeeded."""
        return [call for call in self.calls if tuple(call["words"][:len(words)]) == words and call["status"] == 0]


class Timeline:
    """One table at every revision. The replay stops at the first revision that it cannot explain, and `fault` says why.

    The record does not show when a rollback was logged. `outcomes` has what each may have done, and `chosen` picks one, by default the first.
    """

    def __init__(self, evidence: Evidence, table: str, chosen: dict[int, Outcome]):
        self.name, self._packets, self.chosen = table, evidence.packets, chosen
        self.outcomes: dict[int, list[Outcome]] = {}  # by revision
        self.requests = [request for request in evidence.requests if request.call["table"] == table]
        self.entries = {entry["revision"]: entry for watcher, entries in evidence.watched.items()
                        if evidence.record.lives[watcher].about["table"] == table for entry in entries}
        self.fault: str | None = None
        self.causes: dict[int, Request] = {}  # by revision
        self.times = [0]  # by revision
        self.revisions_of_print: dict[int, list[int]] = defaultdict(list)
        self._past: dict[int, list[tuple[int, Rule | None]]] = defaultdict(list)
        self._rules: dict[int, Rule] = {}
        self._before_load: dict[int, Rule] = {}
        self._loads: dict[int, int] = {}  # their revisions, by the actions of their stamps
        self._matching: list[set[int]] = [set() for _ in self._packets]
        self._by_destination = sorted((packet["dst"], index) for index, packet in enumerate(self._packets))
        self._matched = cache(self._packets_matched)
        listed = (line for call in evidence.answered("rules", "list") for line in read_rules(call["output"][:STAMP + 1]))
        self._logged = {line.stated["action"]: line.stated["until"] - STAMP_MS for line in listed if line.number == STAMP}
        self._find_causes()
        self._publish(0, {})
        for revision in range(1, max(self.entries, default=0) + 1):
            touched = self._effect(revision) if revision in self.entries else "no watcher printed it"
            if not isinstance(touched, dict):
                self.fault = f"revision {revision} of {table}, {str(self.entries.get(revision))[:300]}: {touched}"
                break
            self.times.append(milliseconds(self.entries[revision]["time"]))
            self._publish(revision, touched)
        self.last = len(self.times) - 1

    def rule_at(self, revision: int, number: int) -> Rule | None:
        past = self._past.get(number, [])
        place = bisect_right(past, revision, key=lambda pair: pair[0])
        return past[place - 1][1] if place else None

    def holds(self, revision: int, rules: dict[int, Rule]) -> bool:
        return all(self.rule_at(revision, number) == rules.get(number) for number in self._past) and rules.keys() <= self._past.keys()

    def slack(self, revision: int) -> int:
        """By how much the deadlines that this table's load gave may be later than the replay has them."""
        stamp = self.rule_at(revision, STAMP)
        if not stamp or stamp.action in self._logged:
            return 0
        load = self._loads[stamp.action]
        return max(self.times[load] - self.causes[load].call["wall"][0], 0)

    def switched_in(self) -> Iterator[tuple[int, int, range]]:
        """Each rule with a deadline that a load or a rollback put in: its number, when it is surely due, and the revisions that have it."""
        for number, past in self._past.items():
            for (first, rule), (end, _) in pairwise([*past, (self.last + 1, None)]):
                if rule and rule.until is not None and self.entries[first]["kind"] in ("load", "rollback"):
                    yield number, max(rule.until + self.slack(first), self.times[first]), range(first, end)

    def _find_causes(self) -> None:
        sent = {(request.call["author"], request.kind, *request.lines[:request.kind == "edits"]): request for request in self.requests}
        for request in self.requests:
            request.places.clear()
        for revision, entry in self.entries.items():
            if cause := sent.get((entry["author"].removeprefix("controller/").partition("@")[0], entry["kind"], *entry["edits"][:1])):
                self.causes[revision] = cause
                cause.places.append(revision)

    def edits_of(self, revision: int) -> list[Edit]:
        """As they were sent, or for an expiry as it was printed."""
        entry = self.entries[revision]
        lines, time = self.causes[revision].lines if revision in self.causes else entry["edits"], milliseconds(entry["time"])
        if entry["kind"] != "load":
            return [read_edit(line).logged_at(time) for line in lines]
        # A load is logged before its switch. If no list tells when, its deadlines are taken to be the earliest possible.
        rules = read_rules(lines)
        time = self._logged.get(rules[0].stated["action"], self.causes[revision].call["wall"][0])
        return [line.logged_at(time) for line in rules]

    def _outcomes_of(self, rollback: int) -> list[Outcome]:
        """A rollback leaves out what has expired at one moment between its command's start and its switch. The latest comes first."""
        begin, switch = self.causes[rollback].call["wall"][0] - 1, milliseconds(self.entries[rollback]["time"])
        deadlines = {number: rule.until for number, rule in self._before_load.items() if rule.until is not None}
        stamp, unsure, most_delay = self._before_load[STAMP].action, set(), 0
        if stamp not in self._logged:  # The deadlines that the table's load gave may all be later, by one amount.
            load = self._loads[stamp]
            unsure = {line.number for line in read_rules(self.causes[load].lines)
                      if "expires-in" in line.stated and (rule := self.rule_at(load, line.number)) and rule.until == deadlines.get(line.number)}
            most_delay = self.times[load] - self.causes[load].call["wall"][0]
        found = set()
        for delay in range(max(most_delay, 0) + 1):
            ends = {number: until + delay * (number in unsure) for number, until in deadlines.items()}
            for moment in {begin, *(end for end in ends.values() if begin < end <= switch)}:
                found.add(frozenset(number for number, end in ends.items() if end <= moment))
        return sorted(found, key=lambda outcome: (-len(outcome), sorted(outcome)))

    def _effect(self, revision: int) -> object:
        """What each number that the revision touched holds, or else what is wrong."""
        kind = self.entries[revision]["kind"]
        if kind != "expiry" and revision not in self.causes:
            return "nobody sent it"
        if kind in ("edits", "expiry"):
            return model.changed(self._rules.get, self.edits_of(revision))
        if kind == "load":
            begin = self.causes[revision].call["wall"][0]
            rules, self._before_load = model.loaded(self._rules, self.edits_of(revision)), dict(self._rules)
            self._loads[rules[STAMP].action] = revision
            kept = {number: rule for number, rule in rules.items() if rule.until is None or rule.until >= begin}
        else:
            outcomes = self.outcomes[revision] = self._outcomes_of(revision)
            left_out = self.chosen[revision] if self.chosen.get(revision) in outcomes else outcomes[0]
            kept = {number: rule for number, rule in self._before_load.items() if number not in left_out}
        return dict.fromkeys(self._rules) | kept

    def _packets_matched(self, match: Match) -> list[int]:
        (low, high), = dict(match).get("dst", [(0, 1 << 128)])
        near = self._by_destination[bisect_left(self._by_destination, (low, 0)):bisect_left(self._by_destination, (high + 1, 0))]
        return [index for _, index in near if matches(match, self._packets[index])]

    def _publish(self, revision: int, touched: dict[int, Rule | None]) -> None:
        for number, rule in touched.items():
            self._past[number].append((revision, rule))
            if old := self._rules.pop(number, None):
                for index in self._matched(old.match):
                    self._matching[index].remove(number)
            if rule:
                self._rules[number] = rule
                for index in self._matched(rule.match):
                    self._matching[index].add(number)
        print_ = 0  # as in clients/forwarder_main.cpp
        for numbers in self._matching:
            if numbers:
                winner = self._rules[number := min(numbers)]
                print_ += mix(number << 32 | winner.version) + winner.action * 2
            print_ = mix(print_ % WORD)
        self.revisions_of_print[print_].append(revision)


def settled(evidence: Evidence, table: str, explains: Callable[[Timeline], float]) -> Timeline:
    """The timeline whose rollbacks explain the most of the record. `explains` gives the revision at which one is first contradicted.

    Every timeline is one that the manual allows, so a search that falls short can only report a breach too many.
    """
    def rivals(timeline: Timeline, reach: float) -> Iterator[Timeline]:
        unsure = [revision for revision, outcomes in reversed(timeline.outcomes.items()) if len(outcomes) > 1 and revision <= reach]
        for rollbacks in (*combinations(unsure, 1), *combinations(unsure[:4], 2)):
            for outcomes in product(*(timeline.outcomes[revision] for revision in rollbacks)):
                other = dict(zip(rollbacks, outcomes))
                if all(other[revision] != timeline.chosen.get(revision, timeline.outcomes[revision][0]) for revision in rollbacks):
                    yield Timeline(evidence, table, timeline.chosen | other)

    best = Timeline(evidence, table, {})
    while any(len(outcomes) > 1 for outcomes in best.outcomes.values()) and (reach := explains(best)) != NEVER:
        better = next((rival for rival in rivals(best, reach) if explains(rival) > reach), None)
        if better is None:
            break
        best = better
    return best
