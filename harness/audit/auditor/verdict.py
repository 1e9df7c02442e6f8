"""Runs a judge's checks, and holds those that every kind of run shares."""
from collections import defaultdict
from dataclasses import dataclass

from .record import SECOND, text

DEADLINE = 2 * SECOND


@dataclass
class Verdict:
    check: str
    cases: int
    breaches: list
    worst: int  # the longest time seen, for checks that have a deadline


class Judge:
    """Each `check_NAME` method counts its cases with `expect` or `in_time`."""

    def __init__(self, record, only=None):
        self.record, self._only = record, only
        self.events = record.events
        self.lives = record.lives
        self.at, self.span = record.at, record.span
        self._verdict = None

    def verdicts(self):
        for method in dir(self):
            check = method.removeprefix("check_").replace("_", "-")
            if method.startswith("check_") and (not self._only or check in self._only):
                self._verdict = Verdict(check, 0, [], 0)
                getattr(self, method)()
                yield self._verdict

    def expect(self, holds, describe):
        self._verdict.cases += 1
        if not holds:
            self._verdict.breaches.append(describe())

    def in_time(self, took, describe, limit=DEADLINE):
        self._verdict.worst = max(self._verdict.worst, took)
        self.expect(took <= limit, lambda: f"{describe()}: {took / SECOND:.3f} s")

    def check_clean_exit(self):
        """No process ends, or fails to, unless the audit killed it."""
        for life in self.lives.values():
            self.expect(life.killed or life.status == 0,
                        lambda: f"p{life.id} ({life.about['role']}) ended with status {life.status}")

    def check_intact(self):
        """A block reads the same at the end of a section as at its start."""
        for section in self.events["section"]:
            self.expect(section.b, lambda: f"version {section.a} was freed under {self.span(section)}")

    def check_idle_wakeups(self):
        """The kernel switched to no idle or offline processor's thread."""
        for entry in self.record.log["switches"]:
            self.expect(entry["before"] == entry["after"],
                        lambda: f"p{entry['id']}/t{entry['thread']} woke {entry['after'] - entry['before']} times")

    def check_guards(self):
        """What must be refused is: junk, strangers, other users, and commands that would free under a reader."""
        for entry in self.record.log["guard"]:
            self.expect(entry["holds"], lambda: f"not so: {entry['claim']}")

    def reports_by_name(self):
        """Maps (kind, process, thread) to its reports, oldest first."""
        found = defaultdict(list)
        for report in sorted(self.events["report"], key=lambda event: event.begin):
            found[text(report.b), report.a, report.thread].append(report)
        return found

    def death_of(self, free):
        """When the process that ran a free ended. Those that an executioner killed share its record."""
        return min([self.lives[free.process].ended,
                    *(death.begin for death in self.events["death"] if death.a == free.thread and death.begin >= free.begin)])

    def judge_repeats(self, calls, what):
        """A free may be seen again only as adopted, and only after the death of whoever ran it before."""
        calls = sorted(calls, key=lambda call: call.begin)
        fair = all(later.c & 2 and self.death_of(earlier) <= later.begin
                   for earlier, later in zip(calls, calls[1:]))
        self.expect(fair, lambda: f"{what} ran {len(calls)} times: {', '.join(map(self.span, calls[:3]))}")

    def judge_census(self, census):
        self.expect((census.b, census.c, census.d) == (census.a, 0, 0),
                    lambda: f"p{census.process} reaches {census.a} blocks, but the heap has {census.b} live, "
                            f"{census.c} drafts and {census.d} being freed")


def group(events, key):
    groups = defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


def show(verdicts):
    """Prints a line for each check that had cases, and returns whether all of them held."""
    for verdict in verdicts:
        if verdict.cases:
            worst = f", longest {verdict.worst / SECOND:.2f} s" if verdict.worst else ""
            outcome = f"{len(verdict.breaches):,} BREACHED" if verdict.breaches else "held"
            print(f"  {verdict.check:<18}{verdict.cases:>11,} cases  {outcome}{worst}")
        for breach in verdict.breaches[:5]:
            print(f"      {breach}")
    return not any(verdict.breaches for verdict in verdicts)


def tally(record):
    """One line on what happened in a run."""
    kinds = {"kill": "kills", "power-off": "power losses", "pause": "pauses", "cut": "partitions", "edit": "edits"}
    counts = [f"{len(record.log[what]):,} {plural}" for what, plural in kinds.items() if record.log[what]]
    counts += [f"{len(record.events['death']):,} kills by the instruction"] * bool(record.events["death"])
    counts += [f"clocks compared within {record.skew / 1e6:.1f} ms"] * bool(record.skew)
    return ", ".join([f"{(record.finish - record.origin) / SECOND:.0f} s", *counts])
