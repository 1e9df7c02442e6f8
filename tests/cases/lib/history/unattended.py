"""A day of crashes, reboots, replacements, restarts and an upgrade, in which nobody fences, vouches or edits the list of hosts.

Its only commands are those that a machine runs as it shuts down, and the upgrade's last step. After each event a change must come into
force by itself, or the run is stuck."""
import os
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from signal import SIGSTOP

from history.faults import Faults
from history.load import Run
from history.suite import judge
from history.upgrades import Upgrade
from rig.core import LIB, build, until
from rig.machines import Machines, on_its_machine
from rig.rolling import installed_at

# What the previous release also survives by itself, and then the rest.
ANY_RELEASE = "stop kill crash-host crash-coordinator crash-root planned-reboot outage crash-rack blackout".split()
REPLACEMENTS = "replace-host replace-container replace-coordinator replace-root replace-twice replace-and-crash-root redeploy".split()
SHORT_DAY = "replace-host", "replace-root", "outage", "replace-twice", "blackout"


class Deployment(Upgrade):
    """An upgraded coordinator also gets a key that the previous release does not know. Here no member is replaced while it runs, as
    under an orchestrator that says so, and the program need only agree."""

    def install(self, name: str, program: str) -> None:
        super().install(name, program)
        if program != self.old and name in self.c.coordinators:
            if not (file := Path("site/upgraded.toml")).exists():
                file.write_text('fence_replaced_program = ["true"]\n' + Path("site/cluster.toml").read_text())
            self.c.programs[name] += ["--cluster", str(file.absolute())]


class Day(Faults):
    def crash(self, names: list[str], meanwhile: Callable[[str], None] = lambda name: None) -> None:
        """Their power fails, and what they had not flushed is lost."""
        def boot(name: str) -> None:
            self.c.end_container(name)
            self.run.volumes[name].unmount()
            self.run.volumes[name].mount()
            meanwhile(name)
            self.c.boot(name)

        for name in names:
            self.c.signal(name, SIGSTOP)
        for name in names:
            self.run.volumes[name].cut_power()
        self.reboot(names, boot)

    def crash_host(self) -> None:
        self.crash([self.host])

    def crash_coordinator(self) -> None:
        self.crash([self.coordinator])

    def crash_root(self) -> None:
        self.crash([self.root])

    def crash_rack(self) -> None:
        self.crash([self.coordinator, *self.some_hosts()])

    def blackout(self) -> None:
        self.crash(self.run.mortals)

    def planned_reboot(self) -> None:
        """As under systemd, which goes on whether or not the host could leave."""
        if self.name in self.run.hosts:
            self.run.down.add(self.name)
            self.run.end_clients(self.name)
            self.c.cli("host", "leave", self.name, "--until-boot", "--timeout", 5)
        self.c.stop(self.name)
        self.reboot([self.name], lambda name: (self.c.end_container(name), self.c.boot(name)))

    def await_fences(self, test: Callable[[list[str]], bool]) -> None:
        """Until the names of the incarnations pass the test."""
        def passes() -> bool:
            self.run.tend()
            status = self.c.status(self.run.witness)
            return bool(status.get("root")) and test([each["name"] for each in status["hosts"]])

        if not until(passes, 90):
            self.run.event("stuck", what="a fence", status=self.c.status(self.run.witness))

    def outage(self) -> None:
        """The host stays off until the fencing program has said so."""
        def stay_off(name: str) -> None:
            Path("off", name).touch()
            self.await_fences(lambda names: name not in names)
            Path("off", name).unlink()

        self.crash([self.host], stay_off)

    def replace(self, names: list[str], same_machine: bool = False) -> None:
        def renew(name: str) -> None:
            self.c.end_container(name)
            self.c.empty_disk(name)
            if not same_machine:
                self.c.replace_machine(name)
            if self.moves:
                self.c.readdress(name)

        self.reboot(names, renew)

    def await_replacements(self) -> None:
        if not until(lambda: self.run.tend() or self.c.ready(0), 90):
            self.run.event("stuck", what="a replacement", status={name: self.c.status(name) for name in self.c.members})
        self.await_fences(lambda names: sorted(names) == sorted(self.c.hosts))

    def replace_host(self) -> None:
        self.replace([self.host])

    def replace_container(self) -> None:
        self.replace([self.host], same_machine=True)

    def replace_coordinator(self) -> None:
        self.replace([self.coordinator])

    def replace_root(self) -> None:
        self.replace([self.root])

    def replace_twice(self) -> None:
        """The replacement may have joined when it crashes, or is replaced in turn."""
        self.replace([self.host])
        self.wait(0.1, 3)
        self.dice.choice([self.crash, self.replace])([self.host])

    def replace_and_crash_root(self) -> None:
        self.replace([self.host])
        self.wait(0.1, 4)
        self.crash([self.root])

    def redeploy(self) -> None:
        self.replace(self.run.hosts)

    def make(self, kind: str, moves: bool | None = None) -> None:
        self.moves = self.dice.random() < 0.5 if moves is None else moves
        super().make(kind)
        if kind in REPLACEMENTS:
            self.await_replacements()


def events(run: Run, prefix: str, seconds: float) -> Iterator[Callable[[], None]]:
    """The coordinators are upgraded in the first quarter of the day, and the hosts in the second."""
    day, deployment = Day(run), Deployment(run, prefix)
    chosen = os.environ.get("FAULTS", "").split()

    def drawn(kinds: list[str], share: float) -> Iterator[Callable[[], None]]:
        end = time.monotonic() + seconds * share
        while time.monotonic() < end:
            yield partial(day.make, run.dice.choice([kind for kind in kinds if kind in chosen] or kinds))

    def upgrade(names: list[str], kinds: list[str]) -> Iterator[Callable[[], None]]:
        for name in run.dice.sample(names, len(names)):
            yield from drawn(kinds, 1 / 4 / len(names))
            yield partial(deployment.swap, name)

    def steps() -> Iterator[Callable[[], None]]:
        yield from upgrade(run.cluster.coordinators, ANY_RELEASE)
        yield partial(day.make, "crash-rack")
        yield from upgrade(run.hosts, ANY_RELEASE + REPLACEMENTS)
        yield deployment.finish_under_a_kill
        yield from (partial(day.make, kind, moves=True) for kind in SHORT_DAY)
        yield from drawn(ANY_RELEASE + REPLACEMENTS, 1 / 2)

    return steps()


def main(prefix: str) -> None:
    seed, seconds = int(os.environ.get("SEED", 1)), float(os.environ.get("HISTORY_SECONDS", 0))
    actor = str(on_its_machine(build(f"{LIB}/history/actor.cpp")))
    Path("off").mkdir()
    is_off = ["sh", "-c", 'test $# = 3 && test -e "$0/$1"', str(Path("off").absolute())]
    with installed_at(prefix):
        run = Run(actor, seed, False, 4 if seconds else 2, True, rig=Machines, retired_limit_bytes=2 * 10**7, reclaim="host",
                  machines_are_never_cloned=True, fence_program=is_off, fence_after_ms=2000)
    os.environ["PATH"] = f"{on_its_machine('gracetree').parent}:{os.environ['PATH']}"
    run.go(events(run, prefix, seconds))
    judge(f"seed {seed}", with_bounds=False)
