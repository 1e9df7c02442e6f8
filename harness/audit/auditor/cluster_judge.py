"""Judges the record of a cluster whose members run the audit's replica.

Order comes from log positions. Times from two machines are compared only with the allowance `skew`, which
is measured: see clocks.py.
"""
from bisect import bisect_right
from enum import IntEnum
from itertools import accumulate, combinations
from statistics import median

from .record import NEVER, SECOND, text
from .spans import LastToEnd, Spans
from .verdict import DEADLINE, Judge, group

# These follow clients/cluster_main.cpp and gracetree/cluster_types.hpp.
Outcome = IntEnum("Outcome", "OK RETIRED_LIMIT STORE_FULL NO_QUORUM BUSY TOO_LARGE NOT_MEMBER UNKNOWN REJECTED NO_HANDLER LOG_LOST", start=0)
KEYS, VERSION_BYTES, HANDLER_EVERY = 32, 256, 8
KNOCKING_THREADS = 4
MAX_RECORD_BYTES = 8 << 20
REPORT_KEPT = 5 * SECOND  # by its host, which tells it to each new root
CLIENT_TIMEOUT = 10 * SECOND
QUORUM_MISSED = 5 * SECOND  # a root steps down within 2.4 s, and a host without one refuses records after 2 s
DISK_RECOVERY = 10 * SECOND  # after space is freed, for which no time is promised
REPLICA_RETRY = 2 * SECOND  # the longest pause before a replica that threw is called again
RECORD_OVERHEAD = 32  # bytes of log, at most


def accepted(call):
    return call.end != NEVER and call.d == Outcome.OK


class ClusterJudge(Judge):
    """submit: a=id b=position c=bytes d=Outcome. apply: thread=replica a=position b=id c=digest d=interrupted.
    release, inforce: a=position. handler: a=ticket b=id c=maybe_ran. free: a=position d=replica and pass.
    section: c=mark. report: a=process b=kind c=member. ballast: a=sent b=accepted c=refused. weight: a=memory b=store."""

    def __init__(self, record, only=None):
        super().__init__(record, only)
        self.skew = record.skew
        self.settings = record.log["settings"][0]
        self.members = self.settings["members"]
        self.coordinators = [name for name in self.members if name.startswith("coordinator")]
        self.hosts = [name for name in self.members if name not in self.coordinators]
        for frozen in self.events["frozen"]:
            self.lives[frozen.process].pauses.append((frozen.begin, frozen.end))
        self.agents = [life for life in self.lives.values() if life.about["role"] == "agent"]
        self.workers = [life for life in self.lives.values() if life.about["role"] == "worker"]
        self.applied = group(self.events["apply"], lambda apply: apply.a)
        self.positions = sorted(self.applied)
        self.digests = self._replay()
        self.submissions = {call.a: call for call in self.events["submit"]}
        self.reports = self.reports_by_name()
        self.long_sections = [section for section in self.events["section"] if section.end - section.begin > SECOND / 2]
        # The load is on from when every host first reads, those added later aside, until the last worker is told to stop.
        added = {name for entry in record.log["absent"] for name in entry["members"]}
        first_reads = (min((life.ready for life in self.workers if life.about["member"] == host), default=NEVER)
                       for host in self.hosts if host not in added)
        unloaded = min((entry["time"] for entry in record.log["unload"]), default=record.finish)
        self.loaded = (min(max(first_reads), unloaded), unloaded)
        self.down = {name: Spans(self._down(name)) for name in self.members}
        self.unready = {name: Spans(self.down[name].pairs + self._starting(name)) for name in self.members}
        self.no_quorum = self._no_quorum()

    def member_of(self, event):
        return self.lives[event.process].about["member"]

    def clock_of(self, event):
        return self.lives[event.process].clock

    def _replay(self):
        """The digest that each position must leave on its key. Also keeps the last of each key."""
        self.final_digests = [0] * KEYS
        digests = {}
        for position in self.positions:
            record_id = self.applied[position][0].b
            key = record_id % KEYS
            digests[position] = self.final_digests[key] = (self.final_digests[key] * 1_000_003 + record_id) % 2**64
        return digests

    def logged(self, opening, closing, name):
        """The spans between two kinds of log entry that name a member."""
        ends = [entry["time"] for entry in self.record.log[closing] if name in entry["members"]]
        return [(entry["time"], min((end for end in ends if end >= entry["time"]), default=NEVER))
                for entry in self.record.log[opening] if name in entry["members"]]

    def short_of_disk(self, name):
        return [(begin, end + DISK_RECOVERY) for begin, end in self.logged("fill", "empty", name)]

    def failing(self, host):
        """When the audit had a host's replica throw or block."""
        return [(begin, end + REPLICA_RETRY) for begin, end in self.logged("fail", "mend", host)]

    def _down(self, name):
        """When the audit had a member's agent dead, paused, cut off or out of disk."""
        lives = [life for life in self.agents if life.about["member"] == name]
        absent = Spans((life.started, life.ended) for life in lives).gaps()
        return [*absent, *(pause for life in lives for pause in life.pauses), *self.logged("cut", "heal", name),
                *self.short_of_disk(name)]

    def _starting(self, name):
        states = group(self.events["state"], lambda state: state.process)
        return [(life.started, min([life.ended] + [state.begin for state in states[life.id]
                                                   if text(state.a) in ("joined", "standby", "root", "left")]))
                for life in self.agents if life.about["member"] == name]

    def _no_quorum(self):
        """While two coordinators are out of service the cluster waits for all three, so the absence of any counts."""
        someone_down = Spans(span for name in self.coordinators for span in self.down[name].pairs)
        spans = []
        for first, second in combinations(self.coordinators, 2):
            for one in self.unready[first].pairs:
                for other in self.unready[second].pairs:
                    begin, end = max(one[0], other[0]), min(one[1], other[1])
                    spans += [(max(begin, start), stop) for start, stop in someone_down.pairs
                              if max(begin, start) < min(end, stop)]
        return spans

    def first_record_after(self, mark):
        index = bisect_right(self.positions, mark)
        return self.positions[index] if index < len(self.positions) else NEVER

    def judge_passed(self, claims, what):
        """Each claim says that no reader anywhere holds what its position `a` replaced."""
        def blocks(section):
            return self.first_record_after(section.c)

        everywhere = LastToEnd(self.events["section"], blocks)
        local = {clock: LastToEnd(sections, blocks) for clock, sections in group(self.events["section"], self.clock_of).items()}
        for claim in claims:
            for index, allowance in ((everywhere, self.skew), (local.get(self.clock_of(claim)), 0)):
                section = index and index.below(claim.a + 1)
                self.expect(not section or section.end <= claim.begin + allowance,
                            lambda: f"{self.member_of(claim)} {what} position {claim.a} at {self.at(claim.begin)}, while "
                                    f"{self.span(section)} on {self.member_of(section)} read position {section.c}")

    def check_grace(self):
        """No member frees what a record replaced, or runs its handler, while any host's reader may hold it."""
        self.judge_passed(self.events["release"], "released")
        self.judge_passed((free for free in self.events["free"] if free.a), "freed")
        self.judge_passed(self.events["handler"], "ran the handler of")

    def check_in_force(self):
        """Once a writer hears 'in force', no reader anywhere is behind that position, whenever it joined."""
        self.judge_passed(self.events["inforce"], "was told in force of")

    def check_admitted(self):
        """Whatever readers try, none reads on a coordinator, or on a host between its leave and its join. Afterwards they read again."""
        sections = group(self.events["section"], lambda section: section.process)
        for life in (life for life in self.lives.values() if life.about["role"] == "knocker"):
            member = life.about["member"]
            absences = self.logged("left", "join", member) if member in self.hosts else [(-NEVER, NEVER)]
            closed = Spans(absences)
            for section in sections[life.id]:
                self.expect(not closed.touches(section.begin, section.end), lambda: f"{self.span(section)} read on {member}, which was no member")
            opened = max((end for _, end in absences), default=-NEVER)
            threads = {section.thread for section in sections[life.id] if section.begin > opened}
            self.expect(len(threads) == KNOCKING_THREADS or opened == NEVER, lambda: f"only threads {threads} of p{life.id} were let in")

    def check_waits(self):
        """A cluster-wide synchronize outlasts every section that was open at its call."""
        sections = LastToEnd(self.events["section"], lambda section: section.begin)
        for wait in filter(accepted, self.events["wait"]):
            section = sections.below(wait.begin - self.skew)
            self.expect(not section or section.end <= wait.end + self.skew,
                        lambda: f"synchronize {self.span(wait)} ended inside {self.span(section)}")

    def check_one_log(self):
        """An accepted record has one position, the one in its receipt. A refused record has none."""
        places = group({(apply.b, apply.a) for apply in self.events["apply"]}, lambda pair: pair[0])
        for position, applies in self.applied.items():
            ids = {apply.b for apply in applies}
            self.expect(len(ids) == 1 and ids <= self.submissions.keys(), lambda: f"position {position} held records {ids}")
        for call in self.submissions.values():
            found = [position for _, position in places.get(call.a, [])]
            unsure = call.end == NEVER or call.d == Outcome.UNKNOWN
            self.expect(len(found) <= 1 if unsure else found == [call.b] * accepted(call),
                        lambda: f"record {call.a} by {self.span(call)} got {Outcome(call.d).name} at position {call.b}, "
                                f"and was applied at {found}")
        for calls in group(filter(accepted, self.events["submit"]), lambda call: call.process).values():
            for earlier, later in zip(calls, calls[1:]):
                self.expect(earlier.b < later.b, lambda: f"record {later.a} overtook {earlier.a} of the same client")

    def check_ballast(self):
        """Of the records that are only counted, every replica ends with the same ones: all the accepted, and no refused."""
        sent, taken, refused = (sum(tally[field] for tally in self.events["ballast"]) for field in (4, 5, 6))
        digests = {final.b for final in self.events["final"] if final.a == KEYS}
        counts = [digest % 2**32 for digest in digests]
        if sent:
            self.expect(len(counts) == 1 and taken <= counts[0] <= sent - refused,
                        lambda: f"of {sent} records {taken} were accepted and {refused} refused, but replicas hold {counts}")

    def check_bounded(self):
        """Under a steady stream, an agent's memory and a coordinator's store grow by under a tenth of what is offered."""
        for (_, series), weights in group(self.events["weight"], lambda weight: (weight.process, weight.thread)).items():
            half = len(weights) // 2
            offered = (weights[half].begin - weights[0].begin) / SECOND * self.record.log["stream"][series]["bytes_per_second"]
            for field, what in ((4, "memory"), (5, "store")):
                early, late = (median(weight[field] for weight in part) for part in (weights[:half], weights[half:]))
                self.expect(late - early < offered / 10,
                            lambda: f"the {what} of {self.member_of(weights[0])} grew from {early:,.0f} to {late:,.0f} bytes")

    def check_replicas(self):
        """Every replica applies the whole log once and in order, and is restored only with no reader."""
        for apply in self.events["apply"]:
            self.expect(apply.c == self.digests[apply.a],
                        lambda: f"{self.member_of(apply)} had a different history at position {apply.a} ({self.span(apply)})")
        self.expect(not self.events["damaged"], lambda: f"records arrived changed: {[event.b for event in self.events['damaged'][:5]]}")
        for final in (final for final in self.events["final"] if final.a < KEYS):
            self.expect(final.b == self.final_digests[final.a], lambda: f"{self.member_of(final)} ended with key {final.a} wrong")
        ended = {self.member_of(final) for final in self.events["final"]}
        gone = {name for name in self.members if any(end == NEVER for _, end in self.logged("left", "join", name))}
        self.expect(ended == set(self.members) - gone, lambda: f"only {sorted(ended)} were there at the end")
        replica_of = {ready.process: ready.thread for ready in self.events["ready"]}
        sections = group(self.events["section"], lambda section: replica_of.get(section.process))
        for restore in self.events["restore"]:
            end = min(restore.end, self.lives[restore.process].ended)
            self.expect(not any(section.begin < end and restore.begin < section.end for section in sections[restore.thread]),
                        lambda: f"restore {self.span(restore)} ran under a reader")

    def check_once(self):
        """Each replica frees each old version once. A handler runs again only after its host was lost, and is then told that it may have run."""
        frees = group((free for free in self.events["free"] if free.a), lambda free: (free.d, free.b))
        for (_, version), calls in frees.items():
            self.judge_repeats(calls, f"the free of version {version}")
        runs = group(self.events["handler"], lambda run: run.a)
        for position, applies in self.applied.items():
            calls = sorted(runs.pop(position, []), key=lambda call: call.begin)
            if applies[0].b % HANDLER_EVERY == 0 or calls:
                fair = all(later.c and self.lives[earlier.process].ended <= later.begin + self.skew
                           for earlier, later in zip(calls, calls[1:]))
                self.expect(fair and {call.b for call in calls} == {applies[0].b},
                            lambda: f"the handler of position {position} ran {len(calls)} times: {list(map(self.span, calls[:3]))}")
        self.expect(not runs, lambda: f"handlers ran for tickets {list(runs)[:5]}, which are no records")

    def check_leaks(self):
        for census in self.events["census"]:
            self.judge_census(census)

    def check_verdicts(self):
        """A writer gets one answer, within its timeout, and is refused only while something is wrong or past the size limit."""
        self.expect(not self.events["twice"], lambda: f"records were answered twice: {[event.a for event in self.events['twice'][:5]]}")
        paused = {life.id: Spans(life.pauses) for life in self.workers}
        trouble = Spans([*self.holds(), *self.logged("flood", "ebb", "all"), *(span for spans in self.unready.values() for span in spans.pairs)])
        for call in self.submissions.values():
            end = min(call.end, self.lives[call.process].ended)
            self.in_time(paused[call.process].longest_gap(call.begin, end), lambda: f"record {self.span(call)} had no verdict for",
                         CLIENT_TIMEOUT + DEADLINE)
            if call.end != NEVER and (call.c > MAX_RECORD_BYTES or call.d == Outcome.TOO_LARGE):
                self.expect(call.c > MAX_RECORD_BYTES and call.d == Outcome.TOO_LARGE,
                            lambda: f"record {self.span(call)} of {call.c} bytes got {Outcome(call.d).name}")
            elif call.end != NEVER and not accepted(call):
                self.expect(trouble.touches(call.begin - DEADLINE, call.end),
                            lambda: f"record {self.span(call)} got {Outcome(call.d).name} from a healthy cluster")

    def check_clear_errors(self):
        """Once two coordinators have been dead or out of disk for a while, a writer is refused at once, and told why."""
        def out(name):
            lives = Spans((life.started, life.ended) for life in self.agents if life.about["member"] == name)
            return Spans([*lives.gaps(), *self.logged("fill", "empty", name)])

        outages = Spans((max(one[0], other[0]) + QUORUM_MISSED, min(one[1], other[1]) - SECOND)
                        for first, second in combinations(map(out, self.coordinators), 2)
                        for one in first.pairs for other in second.pairs
                        if max(one[0], other[0]) + QUORUM_MISSED < min(one[1], other[1]) - SECOND)
        for call in self.submissions.values():
            if (outages.touches(call.begin, call.begin) and call.c <= MAX_RECORD_BYTES
                    and self.lives[call.process].running_throughout(call.begin, call.begin + SECOND)
                    and not self.unready[self.member_of(call)].touches(call.begin - QUORUM_MISSED, call.begin + SECOND)):
                self.expect(call.end - call.begin < SECOND and call.d in (Outcome.NO_QUORUM, Outcome.STORE_FULL),
                            lambda: f"record {self.span(call)} got {Outcome(call.d).name} with no quorum")

    def check_true_refusals(self):
        """A writer is told that a limit is reached only once half of it can have been used, or a disk is full."""
        sent = sorted((call.begin, call.c) for call in self.submissions.values())
        volume = [0, *accumulate(size + RECORD_OVERHEAD for _, size in sent)]
        asked = {call.b: call.begin for call in filter(accepted, self.submissions.values())}
        ordered = sorted(asked)
        releases = {host: sorted((release.begin, release.a) for release in found)
                    for host, found in group(self.events["release"], self.member_of).items()}
        full = Spans(span for name in self.coordinators for span in self.short_of_disk(name))

        def offered(begin, end):
            """At most so many records and bytes, the counted ones included."""
            first, last = bisect_right(sent, (begin,)), bisect_right(sent, (end, NEVER))
            counted = [(life.about.get("ballast_per_second", 0) * max(0, min(end, life.ended) - max(begin, life.started)) / SECOND,
                        life.about.get("ballast_bytes", 0) + RECORD_OVERHEAD) for life in self.workers]
            return last - first + sum(count for count, _ in counted), volume[last] - volume[first] + sum(count * size for count, size in counted)

        for call in (call for call in self.submissions.values() if call.end != NEVER):
            if call.d == Outcome.RETIRED_LIMIT:
                seen = releases.get(self.member_of(call), [])
                index = bisect_right(seen, (call.begin - SECOND,))
                freed = bisect_right(ordered, seen[index - 1][1]) if index else 0
                records, _ = offered(asked[ordered[freed - 1]] - SECOND if freed else -NEVER, call.end)
                self.expect(records * VERSION_BYTES >= self.settings["retired_limit"] / 2,
                            lambda: f"record {self.span(call)} was refused at the cap with {records:,.0f} records waiting at most")
            elif call.d == Outcome.STORE_FULL:
                self.expect(offered(-NEVER, call.end)[1] >= self.settings["log_limit"] / 2 or full.touches(call.begin, call.end),
                            lambda: f"record {self.span(call)} was told that the log is full before half of it was written")

    def check_cap(self):
        """Accepted records that no member has released stay within the cap."""
        releases = sorted((release.begin, release.a) for release in self.events["release"])
        released = [0, *accumulate((position for _, position in releases), max)]
        for call in filter(accepted, self.submissions.values()):
            # The batch that accepts a record may also release others, which members hear of a moment later.
            through = released[bisect_right(releases, (call.end + SECOND // 2 + self.skew, NEVER))]
            waiting = (bisect_right(self.positions, call.b) - bisect_right(self.positions, through)) * VERSION_BYTES
            self.expect(waiting <= self.settings["retired_limit"],
                        lambda: f"record {self.span(call)} was accepted with {waiting} bytes waiting")

    def holds(self):
        """The times at which frees are entitled to wait. The loss of one coordinator is not among them."""
        spans = [*self.no_quorum, *((section.begin, section.end) for section in self.long_sections),
                 *(pause for life in self.workers if life.about["readers"] for pause in life.pauses)]
        for host in self.hosts:
            away = Spans(self.logged("left", "join", host))
            spans += [gap for span in self.down[host].pairs for gap in away.gaps(*span)]
            spans += self.logged("orphan", "fence", host) + self.failing(host)
        return spans

    def judge_steady(self, times, excused, what):
        """While the load is on, `times` has no gap of 2 s outside the excused spans."""
        begin, end = self.loaded
        edges = [begin, *sorted(time for time in times if begin < time < end), end]
        for earlier, later in zip(edges, edges[1:]):
            self.in_time(excused.longest_gap(earlier, later), lambda: f"{what} from {self.at(earlier)} to {self.at(later)}; unexcused")

    def advances(self, label, host):
        newest = 0
        for event in sorted((event for event in self.events[label] if self.member_of(event) == host), key=lambda event: event.begin):
            if event.a > newest:
                newest = event.a
                yield event.begin

    def check_frees_flow(self):
        """Frees flow on every host within 2 s of a coordinator's death, a heal, a restart or a fence."""
        holds = self.holds()
        for host in self.hosts:
            slowed = [(life.started, life.started + life.about.get("lag_ms", 0) * SECOND // 1000)
                      for life in self.agents if life.about["member"] == host]
            self.judge_steady(self.advances("release", host), Spans(holds + slowed + self.logged("left", "join", host)),
                              f"{host} released nothing")

    def check_updates_flow(self):
        """A healthy host keeps getting updates while others are silent, until the cap or the log's limit refuses writers."""
        capped = [(call.begin, call.end + SECOND // 10) for call in self.submissions.values()
                  if call.end != NEVER and call.d in (Outcome.RETIRED_LIMIT, Outcome.STORE_FULL)]
        for host in self.hosts:
            writing = Spans(span for life in self.workers if life.about["member"] == host for span in life.running_spans())
            self.judge_steady(self.advances("apply", host),
                              Spans([*self.no_quorum, *capped, *self.down[host].pairs, *self.failing(host), *writing.gaps()]),
                              f"{host} applied nothing")

    def check_readers_read(self):
        """Readers keep reading, whatever happens to agents, coordinators and links."""
        sections = group(self.events["section"], lambda section: section.process)
        for life in (life for life in self.workers if life.about["readers"]):
            self.judge_steady((section.end for section in sections[life.id]), Spans(Spans(life.running_spans()).gaps()),
                              f"p{life.id} read nothing")

    def check_no_starvation(self):
        """With nothing in its way, a normal synchronize succeeds within 2 s, in a flood of expedited ones too."""
        holds = Spans(self.holds())
        trouble = Spans([*holds.pairs, *(span for spans in self.unready.values() for span in spans.pairs)])
        for wait in self.events["wait"]:
            if wait.a == 0:
                end = min(wait.end, self.lives[wait.process].ended)
                pauses = self.lives[wait.process].pauses
                excused = Spans(holds.pairs + pauses) if pauses and end - wait.begin > DEADLINE else holds
                self.in_time(excused.longest_gap(wait.begin, end), lambda: f"synchronize {self.span(wait)} waited unhindered")
                own_fault = self.lives[wait.process].about.get("floods") and wait.d == Outcome.BUSY
                self.expect(wait.end == NEVER or accepted(wait) or own_fault or trouble.touches(wait.begin - DEADLINE, end),
                            lambda: f"synchronize {self.span(wait)} got {Outcome(wait.d).name} from a healthy cluster")

    def root_throughout(self, begin):
        """Whether there was a settled root for all the time that a report had."""
        return not any(self.unready[name].touches(begin - DEADLINE, begin + DEADLINE) for name in self.coordinators)

    def check_silent_named(self):
        """A host that falls silent is named at the root within 2 s."""
        for host in self.hosts:
            named = [report.begin for report in self.reports["silent-h", 0, 0] if self.members[report.c] == host]
            away = Spans(self.logged("leave", "join", host))
            # A cut made from outside takes time to put in place.
            lag = {begin: end - begin for begin, end in self.logged("cut", "in-place", host) if end != NEVER}
            for begin, end in self.down[host].pairs:
                due = end - begin > DEADLINE + self.skew and self.loaded[0] < begin < self.loaded[1]
                if due and self.root_throughout(begin) and not away.touches(begin, begin):
                    took = min((time for time in named if time >= begin - self.skew), default=NEVER) - begin - lag.get(begin, 0)
                    self.in_time(took, lambda: f"{host}, silent from {self.at(begin)}, was named after", DEADLINE + self.skew)

    def check_stall_named(self):
        """A stalled reader on any host that answers is named at the root within 2 s."""
        for section in self.long_sections:
            answers = not self.unready[self.member_of(section)].touches(section.begin, section.begin + DEADLINE)
            if section.end - section.begin > DEADLINE and answers and self.root_throughout(section.begin):
                named = (report.begin for report in self.reports["stall", section.process, section.thread]
                         if report.begin >= section.begin and self.members[report.c] == self.member_of(section))
                self.in_time(min(named, default=NEVER) - section.begin, lambda: f"the stall of {self.span(section)} was named after",
                             DEADLINE + self.skew)

    def check_failure_named(self):
        """A host whose replica throws or blocks is named at the root meanwhile."""
        for host in self.hosts:
            named = [report.begin for report in self.reports["replica-", 0, 0] if self.members[report.c] == host]
            for begin, end in self.logged("fail", "mend", host):
                self.expect(any(begin <= time <= end for time in named), lambda: f"{host}, failing from {self.at(begin)}, was not named")

    def check_two_serve(self):
        """With one coordinator away, records are accepted again from 2 s after another's etcd crashes or its agent restarts cleanly."""
        for entry in self.record.log["whole-disk"]:
            due = entry["time"] + DEADLINE
            for call in self.submissions.values():
                if due <= call.begin <= due + SECOND and call.c <= MAX_RECORD_BYTES:
                    self.expect(accepted(call), lambda: f"record {self.span(call)} got {Outcome(call.d).name} from two sound coordinators")
                    self.in_time(call.end - call.begin, lambda: f"record {self.span(call)} had its verdict after")

    def check_true_reports(self):
        """Only a host that is silent is named so, and only a processor that is slow is named as stalled."""
        slow = group(self.events["slow"] + self.long_sections, lambda event: (event.process, event.thread))
        states = group(self.events["state"], lambda state: state.process)

        def from_a_new_root(report, since):
            """A root may report before its status says that it is one."""
            said = [state for state in states[report.process] if state.begin <= report.begin]
            settled = said and text(said[-1].a) == "root" and said[-1].begin < since
            return self.member_of(report) in self.coordinators and not settled

        for (kind, process, thread), reports in self.reports.items():
            for report in reports:
                host, life = self.members[report.c], self.lives.get(process)
                begin, end = report.begin - DEADLINE - self.skew, report.begin + self.skew
                # A host's own report reaches the root late if either was out of reach.
                delayed = Spans([*self.no_quorum, *self.unready[host].pairs]).touches(begin, end)
                if kind in ("silent-h", "not-fenc"):
                    fair = (self.unready[host].touches(begin, end) or self.down[self.member_of(report)].touches(begin, end)
                            or Spans(self.logged("orphan", "fence", host)).touches(begin, end))
                elif kind == "replica-":
                    fair = Spans([*self.failing(host), *self.down[host].pairs]).touches(begin, end)
                elif kind == "crash":
                    fair = life and life.killed and life.ended <= end
                else:
                    causes = Spans([*((event.begin, event.end) for event in slow[process, thread]), *(life.pauses if life else [])])
                    kept = REPORT_KEPT if from_a_new_root(report, begin) else 0
                    fair = kind != "breach" and causes.touches(-NEVER if delayed else begin - kept, end)
                self.expect(fair, lambda: f"{kind} report on {host} (p{process}/t{thread}) at {self.at(report.begin)} has no cause")
