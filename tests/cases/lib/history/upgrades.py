"""A run that begins under the previous release, and is upgraded one member at a time. Its clients and its witness are of this
release throughout."""
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial

from history import faults
from history.load import Run
from history.suite import judge
from rig.core import LIB, build, need, until
from rig.rolling import installed_at


class Upgrade:
    def __init__(self, run: Run, prefix: str) -> None:
        self.run, self.c, self.dice = run, run.cluster, run.dice
        self.old = prefix + "/bin/gracetree"
        self.fault = faults.Faults(run).make
        for name in run.mortals:
            self.install(name, self.old)

    def install(self, name: str, program: str) -> None:
        self.c.programs[name] = [program, "agent", "--name", name]

    def is_old(self, name: str) -> bool:
        return bool(self.c.programs[name][0] == self.old)

    def swap(self, name: str) -> None:
        """Upgrades the member, or takes it back. Its new agent is killed once as it starts."""
        self.run.event("fault", kind="upgrade" if self.is_old(name) else "go-back", name=name)
        self.dice.choice([self.c.stop, self.c.stop, self.c.kill])(name)
        self.install(name, "gracetree" if self.is_old(name) else self.old)
        self.c.start(name)
        self.run.pause(0.02, 0.8)
        self.c.kill(name)
        self.c.start(name)

    def root(self) -> str:
        return str(until(self.c.root, 45, "a root"))

    def move_root(self, to_old: bool) -> None:
        """Stops the coordinators of the other release in turn, until one of this release leads."""
        self.run.event("fault", kind="move-root", to_old=to_old)
        for _ in range(20):
            if self.is_old(root := self.root()) == to_old:
                return
            self.c.stop(root)
            self.root()
            self.c.start(root)
            until(self.run.is_settled, 45, "the cluster settles")
        need(False, "no coordinator of that release became the root")

    def reboot(self, name: str) -> None:
        """Its replica comes from a checkpoint and a log that both releases have written."""
        self.run.event("fault", kind="reboot", name=name)
        faults.Faults(self.run).reboot([name])

    def finish_under_a_kill(self) -> None:
        self.run.event("fault", kind="finish", root=(root := self.root()))
        with subprocess.Popen(["gracetree", "upgrade", "finish", "--host", self.run.hosts[0]], stderr=subprocess.DEVNULL):
            time.sleep(self.dice.uniform(0, 0.06))
            self.c.kill(root)
            self.c.start(root)
        if not until(lambda: self.run.tend() or self.c.cli("upgrade", "finish").returncode == 0, 60):
            self.run.event("stuck", what="upgrade finish", status=self.c.cli("upgrade", "status").stdout)
        self.run.event("finished")

    def mixed_steps(self) -> Iterator[Callable[[], None]]:
        """Each release leads the other, and starts from what the other has stored."""
        upgraded, kept = self.run.hosts[:2]
        standby = self.dice.choice([name for name in self.c.coordinators if name != self.root()])
        yield partial(self.swap, upgraded)
        yield partial(self.swap, standby)
        yield partial(self.swap, self.root())
        yield partial(self.move_root, to_old=False)
        yield partial(self.reboot, kept)
        yield partial(self.swap, upgraded)
        yield partial(self.swap, standby)
        yield partial(self.move_root, to_old=True)

    def drawn_steps(self, seconds: float, swaps: bool) -> Iterator[Callable[[], None]]:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if swaps and self.dice.random() < 0.5:
                yield partial(self.swap, self.dice.choice(self.run.mortals))
            else:
                yield partial(self.fault, self.dice.choice([*faults.COMMON, *faults.OF_THREE]))

    def steps(self, seconds: float) -> Iterator[Callable[[], None]]:
        yield from self.mixed_steps()
        yield from self.drawn_steps(seconds * 2 / 3, swaps=True)
        for name in self.dice.sample(self.run.mortals, len(self.run.mortals)):
            if self.is_old(name):
                yield partial(self.swap, name)
        yield self.finish_under_a_kill
        yield partial(self.reboot, self.run.hosts[0])
        yield from self.drawn_steps(seconds / 3, swaps=False)


def main(prefix: str) -> None:
    """With HISTORY_SECONDS, faults of every kind come between the steps, and members go back and forth at random."""
    seed, seconds = int(os.environ.get("SEED", 1)), float(os.environ.get("HISTORY_SECONDS", 0))
    actor = build(f"{LIB}/history/actor.cpp")
    with installed_at(prefix):
        run = Run(actor, seed, False, 2, False, retired_limit_bytes=2 * 10**7, early_checkpoint_bytes=65536)
    run.go(Upgrade(run, prefix).steps(seconds))
    judge(f"seed {seed}", with_bounds=False)
