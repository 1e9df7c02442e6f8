#!/usr/bin/python3
"""A recorded run in which machines are replaced while their readers still run, and `fence_replaced_program` tells the truth.

Until the old machine's reader has ended, no later change may come into force. Then the fence must come by itself."""
import json
import os
import subprocess
from functools import partial
from pathlib import Path

from play import SECONDS, SEED, drawn

from history import modules
from history.load import Run
from history.suite import judge
from history.unattended import Day
from rig.core import LIB, build, until
from rig.machines import Machines, on_its_machine

MEANWHILE = "none none crash-root hand-over pause-root cut-root blackout replace-again crash-replacement".split()
ORDINARY = "stop kill pause cut crash-host crash-root crash-rack planned-reboot replace-coordinator replace-container".split()
# It notes its arguments, takes its time, and confirms only the incarnations that have a file in gone/.
PROGRAM = 'echo "$*" >> "$0/asked"; test -e "$0/gone/$3"; code=$?; sleep 0.$(($$ % 10)); exit $code'


class Truthful(Day):
    def incarnations(self, name):
        return {f"{each['incarnation']:016x}" for each in self.c.status(self.run.witness).get("hosts") or [] if each["name"] == name}

    def replace(self, names, same_machine=False, lingers=False):
        """Returns the old incarnations."""
        old = {}
        for name in set(names) & set(self.run.hosts):
            for each in until(partial(self.incarnations, name), 45, "the host has joined"):
                old[each] = [name, self.c.address[name], each, self.c.machines[name].firmware]
                self.run.event("replaced", arguments=old[each])
        super().replace(names, same_machine)
        for each in old if not lingers else ():
            Path("gone", each).touch()
        return old

    def meanwhile(self, kind):
        c, root = self.c, self.c.root() or self.root
        self.run.event("step", step=kind)
        if kind == "replace-again" and c.ready(60, [self.host]):
            for each in self.replace([self.host], lingers=True).keys() - self.lingering:
                Path("gone", each).touch()
        elif kind == "crash-replacement":
            self.crash([self.host])
        elif kind in ("crash-root", "blackout"):
            self.crash([root] if kind == "crash-root" else c.coordinators)
        elif kind != "none":
            self.name = root
            {"hand-over": self.hand_over, "pause-root": self.pause, "cut-root": self.cut}[kind]()

    def linger(self):
        """The reader is outside the host's network, so it outlives the container."""
        run = self.run
        with subprocess.Popen([run.actor, "staller", self.host, "lingerer"], stdout=subprocess.PIPE) as reader:
            entered = json.loads(reader.stdout.readline())["t"]
            self.lingering = self.replace([self.host], same_machine=self.dice.random() < 0.3, lingers=True).keys()
            for _ in range(2):
                self.wait(1, 5)
                self.meanwhile(self.dice.choice(MEANWHILE))
            if not until(lambda: run.tend() or any(each in Path("asked").read_text() for each in self.lingering), 90):
                run.event("stuck", what="a call of the program", status=self.c.status(run.witness))
            self.wait(2, 3)
            run.event("lingered", entered=entered)
            reader.kill()
        for each in self.lingering:
            Path("gone", each).touch()
        self.await_replacements()


def steps(run):
    yield from drawn(run, Truthful(run).make, [*ORDINARY, *["linger"] * 10], SECONDS, ["linger"])
    for line in Path("asked").read_text().splitlines():
        run.event("asked", arguments=line.split())


modules.use(["lingering"])
Path("gone").mkdir()
Path("asked").touch()
actor = str(on_its_machine(build(f"{LIB}/history/actor.cpp")))
run = Run(actor, SEED, False, 3, True, rig=Machines, retired_limit_bytes=10**8, machines_are_never_cloned=True, fence_after_ms=2000,
          fence_program=["false"], fence_replaced_program=["sh", "-c", PROGRAM, os.getcwd()])
os.environ["PATH"] = f"{on_its_machine('gracetree').parent}:{os.environ['PATH']}"
run.go(steps(run))
judge(f"seed {SEED}", with_bounds=False)
