"""Runs in which more is offered than the cluster can take."""
import time
from pathlib import Path

from .cluster_judge import ClusterJudge, Outcome, accepted
from .cluster_runs import CALM, cluster
from .record import NEVER, SECOND, Event, Record, text
from .stage import Stage
from .verdict import DEADLINE

FLOOD = 4  # seconds


class FloodJudge(ClusterJudge):
    def __init__(self, record: Record):
        super().__init__(record)
        self.floods = self.logged("flood", "ebb", "all")

    def during(self, begin: float, end: float) -> list[Event]:
        return [call for call in self.submissions.values() if begin <= call.begin <= end and call.end != NEVER]

    def check_overload(self) -> None:
        """In a flood every record has its verdict within 1 s, and none is unknown. The root stays, and no writer is shut out."""
        for begin, end in self.floods:
            calls = self.during(begin, end)
            for call in calls:
                self.in_time(call.end - call.begin, lambda: f"record {self.span(call)} got {Outcome(call.d).name} after", SECOND)
                self.expect(call.d != Outcome.UNKNOWN, lambda: f"record {self.span(call)} got no clear verdict")
            self.expect(any(call.d == Outcome.BUSY for call in calls), lambda: f"the flood at {self.at(begin)} overloaded nothing")
            shut_out = {call.process for call in calls} - {call.process for call in calls if accepted(call)}
            self.expect(not shut_out, lambda: f"nothing of {sorted(shut_out)} was accepted in the flood at {self.at(begin)}")
            changes = [state for state in self.events["state"] if begin < state.begin < end + DEADLINE]
            self.expect(not changes, lambda: f"{self.member_of(changes[0])} became {text(changes[0].a)} at {self.at(changes[0].begin)}")

    def check_recovery(self) -> None:
        """From 2 s after a flood, every record that fits is accepted again, within 1 s."""
        for _, end in self.floods:
            for call in self.during(end + DEADLINE, end + DEADLINE + SECOND):
                self.expect(call.d in (Outcome.OK, Outcome.TOO_LARGE), lambda: f"record {self.span(call)} got {Outcome(call.d).name}")
                self.in_time(call.end - call.begin, lambda: f"record {self.span(call)} had its verdict after", SECOND)


def judge(folder: Path) -> FloodJudge:
    return FloodJudge(Record(folder))


def bursts(stage: Stage) -> None:
    """Beside steady writers, two more offer 3 million small records a second, and later 400 MB a second of large ones."""
    with cluster(stage, hosts=3, checkpoint_bytes=64 << 20, retired_limit=10**9) as rig:
        for rate, size in ((1_500_000, 16), (50_000, 4000)):
            stage.log("flood", members=["all"])
            writers = [host.start_writer(ballast_per_second=rate, ballast_bytes=size, floods=1) for host in stage.dice.sample(rig.hosts, 2)]
            rig.host().worker.order("flood", 0, FLOOD)
            time.sleep(FLOOD)
            (stage.folder / "flooded").touch()
            stage.log("ebb", members=["all"])
            stage.quit(writers)
            time.sleep(CALM + 1)
