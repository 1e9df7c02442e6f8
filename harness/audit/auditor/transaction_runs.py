"""The runs on the classifier's replica: streams of changes from every host, beside rival loaders."""
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from .cluster_runs import CALM, Rig, cluster, paused
from .machine import RULES_CLIENT, Machine
from .record import Record
from .stage import Process, Stage, wait_for
from .transaction_judge import Effect, Kind, TransactionJudge

PATIENCE = 60  # seconds for a step, since these runs judge answers and no deadline


def judge(folder: Path) -> TransactionJudge:
    return TransactionJudge(Record(folder))


def start_loader(host: Machine, rest_ms: int = 600) -> Process:
    return host.start_writer(role="loader", rest_ms=rest_ms)


@contextlib.contextmanager
def contested(stage: Stage, **settings: int) -> Iterator[tuple[Rig, dict[Machine, Process]]]:
    """Three hosts, each with a stream of changes, readers and a loader."""
    def has_rolled_back() -> bool:
        return any((call.b, call.d) == (Kind.ROLLBACK, Effect.APPLIED) and call.end < float("inf")
                   for process in stage.processes if process.about["role"] == "loader" for call in process.events("call"))

    with cluster(stage, hosts=3, load=dict(program=RULES_CLIENT, readers=2, writes_per_second=300), patience=PATIENCE, **settings) as rig:
        yield rig, {host: start_loader(host) for host in rig.hosts}
        wait_for(has_rolled_back, "a rollback", PATIENCE)
        stage.quit(stage.alive("loader"))


def rivals(stage: Stage) -> None:
    """Loaders are paused and killed at random moments, and readers stall."""
    dice = stage.dice
    with contested(stage) as (rig, loaders):
        for _ in range(24):
            time.sleep(dice.uniform(0.1, 0.5))
            host = rig.host()
            rig.host().worker.order("stall", 0, dice.uniform(0, 0.2))
            if dice.random() < 0.3:
                with paused([loaders[host]]):
                    time.sleep(dice.uniform(0, 0.3))
            loaders[host].kill()
            loaders[host] = start_loader(host)


def failures(stage: Stage) -> None:
    """During loads, agents are killed, hosts lose power and disks, the root is cut off and dies, and then all power fails."""
    dice = stage.dice

    def kill_agent(machine: Machine) -> None:
        machine.agent.kill()
        time.sleep(dice.uniform(0, 0.3))
        machine.start_agent()

    def cut(machine: Machine) -> None:
        with rig.cut([machine]):
            time.sleep(dice.uniform(0.2, 1.5))

    def pause(machine: Machine) -> None:
        with paused([machine.agent]):
            time.sleep(dice.uniform(0.2, 1.5))

    def reboot(machine: Machine) -> None:
        if machine.is_host:
            loaders[machine].kill()
        machine.power_off()
        if dice.random() < 0.4:
            machine.wipe()
        rig.start([machine], PATIENCE)
        if machine.is_host:
            machine.fence_the_dead(PATIENCE)
            loaders[machine] = start_loader(machine)

    with contested(stage, checkpoint_bytes=200_000) as (rig, loaders):
        for _ in range(20):
            time.sleep(dice.uniform(0.2, 1.2))
            dice.choice([kill_agent, kill_agent, cut, pause, reboot])(dice.choice([rig.host(), rig.host(), rig.root(), dice.choice(rig.coordinators)]))
        time.sleep(CALM)
        rig.black_out()
        for loader in loaders.values():
            loader.kill()
        rig.start(rig.machines, PATIENCE)
        for host in rig.hosts:
            start_loader(host)
        time.sleep(CALM)
