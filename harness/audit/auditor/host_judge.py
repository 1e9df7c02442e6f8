"""Judges the record of a run on one domain. All times are from one monotonic clock."""
from collections import Counter
from enum import IntEnum
from itertools import accumulate

from .record import NEVER, SECOND, text
from .spans import LastToEnd, Spans
from .verdict import DEADLINE, Judge, group

# These follow clients/host.hpp and gracetree/types.hpp.
How = IntEnum("How", "REPLACE INSERT ERASE PAYLOAD CLOSURE")
Wait = IntEnum("Wait", "NORMAL EXPEDITED POLLED BARRIER")
Status = IntEnum("Status", "OK CONFLICT OVER_LIMIT HEAP_FULL MEMORY_FULL IN_SECTION TIMED_OUT INVALID", start=0)
CHILD, ADOPTED, INTACT = 1, 2, 4
LOST_EXIT, EXTRA_ENTER, IN_STALL = 1, 4, 6


def accepted(call):
    return call.end != NEVER and call.d == Status.OK


class HostJudge(Judge):
    """retire: a=id b=How c=kind d=Status. free: a=retirement b=version c=flags. wait: a=Wait b=guarded d=Status.
    section: a=version b=intact. report: a=process b=kind c=pid d=state.
    swap: a=retirement b=batch c=the version that it replaces d=its place in the batch."""

    def __init__(self, record, folder):
        super().__init__(record)
        self.settings = record.log["settings"][0]
        for life in self.lives.values():
            if life.about.get("stepped"):  # it is stopped after each instruction, so no deadline can count on it
                life.pauses.append((life.started, life.ended))
        self.retirements = {call.a: call for call in self.events["retire"]}
        swaps = {(swap.b, swap.c): swap.a for swap in self.events["swap"]}
        self.events["free"] = [free._replace(a=swaps[free.a, free.b]) if (free.a, free.b) in swaps else free
                               for free in self.events["free"]]
        self.frees = group(self.events["free"], lambda free: (free.a, free.c & CHILD))
        self.sections = LastToEnd(self.events["section"], lambda section: section.begin)
        self.reports = self.reports_by_name()
        with open(folder / "ledger", "rb") as ledger:
            self.effects = ledger.read(8 + 1 + max(self.retirements, default=0))[8:]
        self.answers = {Status.OK, Status.CONFLICT, Status.OVER_LIMIT, Status.HEAP_FULL}
        self.stuck = [event._replace(end=min(event.end, self.lives[event.process].ended)) for event in self.events["stuck"]]
        self.unstuck = {event.a: event.end for event in sorted(self.stuck, key=lambda event: event.end)}
        self.keepers = [life for life in self.lives.values() if life.about.get("keeper")]

    def freed_at(self, call):
        return max((free.begin for free in self.frees.get((call.a, 0), [])), default=NEVER)

    def owed(self, call):
        """A closure ends with its process, so it is owed only where the process waited for it."""
        life = self.lives[call.process]
        closure_lapses = call.b == How.CLOSURE and (life.killed or not life.about.get("drains"))
        return accepted(call) and call.b != How.INSERT and not closure_lapses

    def watched(self, begin):
        """Whether some process kept house for the whole time that a report had."""
        return any(life.running_throughout(begin, begin + DEADLINE) for life in self.keepers)

    def check_grace(self):
        """No section that began before a retirement, or that read the version, is open at the free."""
        for free in self.events["free"]:
            call = self.retirements[free.a]
            section = self.sections.below(call.begin)
            self.expect(not section or section.end <= free.begin,
                        lambda: f"retirement {self.span(call)} was freed at {self.at(free.begin)} "
                                f"inside section {self.span(section)}")
        first_free = {free.b: free.begin for free in sorted(self.events["free"], key=lambda free: -free.begin)}
        for section in self.events["section"]:
            if section.a:
                self.expect(section.end <= first_free.get(section.a, NEVER),
                            lambda: f"version {section.a} was freed while {self.span(section)} held it")

    def check_waits(self):
        """A wait outlasts every section that was open at its call, and is refused under a guard."""
        for wait in self.events["wait"]:
            if wait.a == Wait.BARRIER or wait.end == NEVER:
                continue
            allowed = {Status.IN_SECTION} if wait.b else {Status.OK}
            if wait.a == Wait.EXPEDITED:
                allowed.add(Status.OVER_LIMIT)
            self.expect(wait.d in allowed, lambda: f"wait {self.span(wait)} returned {Status(wait.d).name}")
            section = self.sections.below(wait.begin)
            if section and accepted(wait):
                self.expect(section.end <= wait.end,
                            lambda: f"{Wait(wait.a).name} wait {self.span(wait)} ended inside {self.span(section)}")

    def check_barrier(self):
        """A barrier outlasts every free accepted before it, and its own process's closures."""
        owed = group((call._replace(begin=call.end, end=max(self.freed_at(call), self.unstuck.get(call.a, 0)))
                      for call in self.retirements.values() if self.owed(call)), lambda call: call.process if call.b == How.CLOSURE else None)
        indexes = {scope: LastToEnd(calls, lambda call: call.begin) for scope, calls in owed.items()}
        for wait in self.events["wait"]:
            if wait.a == Wait.BARRIER and wait.end != NEVER:
                earlier = (indexes[scope].below(wait.begin) for scope in (None, wait.process) if scope in indexes)
                late = [call for call in earlier if call and call.end > wait.end]
                self.expect(accepted(wait) and not late,
                            lambda: f"barrier {self.span(wait)} returned {Status(wait.d).name}, "
                                    f"before the frees {[(call.a, self.span(call)) for call in late]}")

    def check_once(self):
        """Every accepted free runs once and no refused one runs. A killed call did all of its work or none."""
        replaced_by = group({(free.b, free.a) for free in self.events["free"] if free.b and not free.c & CHILD},
                            lambda pair: pair[0])
        final = {event.a for event in self.events["final"]}
        for call in self.retirements.values():
            freed = (call.a, 0) in self.frees
            name = lambda: f"{How(call.b).name} {call.a} by {self.span(call)}"
            self.expect(call.end == NEVER or call.d in self.answers, lambda: f"{name()} returned {Status(call.d).name}")
            published = len(replaced_by.get(call.a, [])) + (call.a in final)
            happened = accepted(call) if call.end != NEVER else freed or published > 0
            if call.b in (How.REPLACE, How.INSERT):
                self.expect(published == happened, lambda: f"the version of {name()} was freed or kept {published} times")
            if call.b == How.INSERT or not happened:
                self.expect(not freed, lambda: f"{name()} retired nothing, but was freed")
            elif call.b != How.CLOSURE or self.owed(call):
                self.expect(freed, lambda: f"{name()} was never freed")
                effects = self.effects[call.a]
                self.expect(effects == bool(call.c), lambda: f"the handler of {name()} took effect {effects} times")
        for (retirement, _), calls in self.frees.items():
            self.judge_repeats(calls, f"the free of {retirement}")
            if len(calls) == 1:
                self.expect(calls[0].c & INTACT, lambda: f"the block of {retirement} was damaged before its free")

    def check_batches(self):
        """The swaps that a batch made are its first ones, even if its writer was killed."""
        for batch, swaps in group(self.events["swap"], lambda swap: swap.b).items():
            made = [(swap.a, 0) in self.frees for swap in sorted(swaps, key=lambda swap: swap.d)]
            self.expect(made == sorted(made, reverse=True), lambda: f"batch {batch} by {self.span(swaps[0])} made the swaps {made}")

    def check_leaks(self):
        """After a barrier the heap holds what the slots reach, and nothing else."""
        for census in self.events["census"]:
            self.judge_census(census)
        for counters in self.events["counters"]:
            self.expect(counters.a == counters.b == 0, lambda: f"{counters.a} bytes in {counters.b} frees still count as retired")

    def judge_naming(self, kinds, cause, what):
        """`cause` is an event; a report must name its thread within the deadline, with the right process id."""
        if not self.watched(cause.begin):
            return
        pid = self.lives[cause.process].about["pid"]
        for entry in self.record.log["contained"]:
            if entry["id"] == cause.process:  # Seen from outside, a thread that has ended has no ids.
                pid = 0 if "crash" in kinds else entry["pid"]
        found = [report for kind in kinds for report in self.reports[kind, cause.process, cause.thread]
                 if report.begin >= cause.begin and report.c == pid]
        took = min((report.begin for report in found), default=NEVER) - cause.begin
        self.in_time(took, lambda: f"{what} {self.span(cause)} was named after")

    def check_stall_named(self):
        """A reader that stays in a section is named within 2 s of entering it."""
        for section in self.events["section"]:
            if section.end - section.begin > DEADLINE:
                # A thread stopped between manual interrupt calls looks the same as one that lost its exit.
                manual = section.thread % 2 == 0 and self.lives[section.process].paused_during(section.begin, section.end)
                self.judge_naming(("stall", "nesting") if manual else ("stall",), section, "the stall of")

    def check_nesting_named(self):
        for miscount in self.events["miscount"]:
            if self.lives[miscount.process].running_throughout(miscount.begin, miscount.begin + DEADLINE):
                # A busy processor that passes no safe point is stalled, whatever else is wrong with it.
                kinds = ("nesting", "stall") if miscount.a == IN_STALL else ("nesting",)
                self.judge_naming(kinds, miscount, f"miscount {miscount.a} of")

    def check_stuck_named(self):
        """A handler that does not return is reported within 2 s."""
        named = [report for report in self.events["report"] if text(report.b).startswith("stuck")]
        for stuck in (event for event in self.stuck if event.end - event.begin > DEADLINE):
            times = (report.begin for report in named
                     if report.begin > stuck.begin and report.c == self.lives[stuck.process].about["pid"])
            self.in_time(min(times, default=NEVER) - stuck.begin, lambda: f"the handler of {self.span(stuck)} was named after")

    def check_idle_cost(self):
        """With every processor idle and nothing retired, the domain's processes use under 1% of a core."""
        for entry in self.record.log["idle-cost"]:
            self.expect(entry["cores"] < 0.01, lambda: f"an idle domain used {entry['cores']:.1%} of a core")

    def check_turns(self):
        """On a crowded core every reader runs again within 2 s of a safe point, whoever else is stopped or dead."""
        waits = group(self.events["turn"], lambda turn: turn.process)
        for life in self.lives.values():
            if life.about.get("spinning_readers"):
                longest = max((Spans(life.pauses).longest_gap(turn.begin, turn.end) for turn in waits[life.id]), default=0)
                self.in_time(longest, lambda: f"a reader of p{life.id} waited for its turn")

    def check_holders(self):
        """After 2 s, `status` names the stalled reader with an age, and no other."""
        for entry in self.record.log["holders"]:
            named = [holder["name"] for holder in entry["holders"] if (holder.get("held_s") or 0) >= 1]
            self.expect(named == [entry["wanted"]], lambda: f"status named {named}, not {entry['wanted']}")

    def check_crash_named(self):
        """A reader that dies inside a section is reported within 2 s."""
        for section in self.events["section"]:
            life = self.lives[section.process]
            if life.killed and section.end == life.ended:
                self.judge_naming(("crash",), section._replace(begin=life.ended), "the death of")
        for death in self.events["abandon"]:
            if not self.lives[death.process].paused_during(death.begin, death.begin + DEADLINE):
                self.judge_naming(("crash",), death, "the end of thread")

    def check_true_reports(self):
        """Every report has a cause in the record. An idle processor is never named as stalled."""
        causes = {label: group(self.events[label], lambda event: (event.process, event.thread))
                  for label in ("slow", "miscount", "abandon", "death", "sleeper")}
        causes["long"] = group((section for section in self.events["section"] if section.end - section.begin > SECOND / 2),
                               lambda event: (event.process, event.thread))
        handled = Spans(span for life in self.keepers if not life.about.get("command") for span in life.running_spans())
        disturbed = Spans([*(pause for life in self.lives.values() for pause in life.pauses),
                           *((event.begin, event.end) for event in self.events["frozen"] + self.stuck)])
        for (kind, process, thread), reports in self.reports.items():
            life = self.lives.get(process)
            for report in reports:
                begin, end = report.begin - DEADLINE, report.begin

                def recent(*labels):
                    return any(event.begin <= end and begin <= event.end
                               for label in labels for event in causes[label][process, thread])

                asleep = any(event.begin < begin for event in causes["sleeper"][process, thread])
                stopped = life and life.paused_during(begin, end) and not asleep
                fair = {"stall": stopped or recent("slow", "long", "miscount"),
                        "nesting": recent("miscount") or (thread % 2 == 0 and (stopped or recent("long"))),
                        "crash": life and (life.killed and life.ended <= end
                                           or any(death.begin <= end for label in ("abandon", "death")
                                                  for death in causes[label][process, thread])),
                        "stuck_fr": disturbed.touches(begin, end),
                        "unhandle": any(handled.gaps(begin, end))}[kind.replace("-", "_")]
                self.expect(fair, lambda: f"{kind} report on p{process}/t{thread} ({text(report.d)}) "
                                          f"at {self.at(report.begin)} has no cause")

    def obstacles(self, for_frees):
        """The times at which a grace period, or a free, is entitled to wait."""
        spans = [(section.begin, section.end) for section in self.events["section"] if section.end - section.begin > SECOND / 10]
        spans += [(event.begin, min(event.end, self.lives[event.process].ended))
                  for event in self.events["miscount"] if event.a in (LOST_EXIT, EXTRA_ENTER, IN_STALL)]
        # A stopped `gracetree watch` has no reader and runs no free, so it excuses nothing.
        spans += [pause for life in self.lives.values() if not life.about.get("command") for pause in life.pauses]
        able = [life for life in self.keepers if not (for_frees and life.about.get("command"))]
        return Spans(spans + list(Spans(span for life in able for span in life.running_spans()).gaps()))

    def check_progress(self):
        """With no reader in its way, no free or wait is left for 2 s, whoever owned it."""
        obstacles = self.obstacles(for_frees=True)
        for call in self.retirements.values():
            if self.owed(call):
                self.in_time(obstacles.total_gap(self.unstuck.get(call.a, call.end), min(self.freed_at(call), self.record.finish)),
                             lambda: f"{How(call.b).name} {call.a} by {self.span(call)} waited unhindered")
        self.judge_waits(self.events["wait"])

    def judge_waits(self, waits):
        slow_handlers = [(event.begin, event.end) for event in self.stuck]
        obstacles = {False: self.obstacles(for_frees=False), True: Spans(self.obstacles(for_frees=True).pairs + slow_handlers)}
        for wait in waits:
            end = min(wait.end, self.lives[wait.process].ended)
            self.in_time(obstacles[wait.a == Wait.BARRIER].total_gap(wait.begin, end),
                         lambda: f"{Wait(wait.a).name} wait {self.span(wait)} waited unhindered")

    def check_no_starvation(self):
        """Normal grace periods keep ending during a flood of expedited requests."""
        floods = Spans((flood.begin, flood.end) for flood in self.events["flood"] if flood.end != NEVER)
        self.judge_waits(wait for wait in self.events["wait"]
                         if wait.a != Wait.EXPEDITED and not wait.b and floods.touches(wait.begin, wait.end))

    def earliest_starts(self):
        """Yields each block's retirement, and the earliest that its free can have begun: after its grace period, and
        after the same thread's previous free. An adopted one was begun by a thread that left no trace."""
        previous = {}
        for free in sorted(self.events["free"], key=lambda free: free.begin):
            if free is min(self.frees[free.a, free.c & CHILD], key=lambda call: call.begin):
                call = self.retirements[free.a]
                section = self.sections.below(call.begin)
                after = 0 if free.c & ADOPTED else previous.get((free.process, free.thread), 0)
                yield call, min(free.begin, max(after, section.end if section else 0))
            previous[free.process, free.thread] = free.begin

    def check_cap(self):
        """Bytes that were accepted and whose free has not begun, as the clients count them, stay within the cap, and can use it."""
        size, cap = self.settings["block_bytes"], self.settings["retired_limit"]
        if not size:
            return
        refusal = Status.OVER_LIMIT if cap < self.settings["heap_bytes"] else Status.HEAP_FULL
        changes = Counter()
        for call, freed in self.earliest_starts():
            if call.end < freed:
                changes[call.end] += size
                changes[freed] -= size
        times = sorted(changes)
        levels = list(accumulate(changes[time] for time in times))
        peak = max(levels, default=0)
        half_full = Spans((begin, end) for begin, end, level in zip(times, times[1:], levels) if level >= cap / 2)
        for call in self.retirements.values():
            if call.end != NEVER and call.d == Status.OVER_LIMIT:
                self.expect(half_full.touches(call.begin - SECOND // 10, call.end + SECOND // 10),
                            lambda: f"{self.span(call)} was refused with the cap less than half used")
        self.expect(peak <= cap, lambda: f"{peak} bytes were retired at once, against a cap of {cap}")
        self.expect(any(call.d == refusal for call in self.retirements.values()),
                    lambda: f"no writer got {refusal.name}")
