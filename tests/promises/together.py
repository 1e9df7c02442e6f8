#!/usr/bin/python3
"""together.py FORM: a recorded run in which clients use every feature at once, under faults that are drawn at random.

  three    three coordinators, on disks that lose power
  five     five, of which two fail at once
  growing  one that grows to three, and to five and back
  upgrade  release 0.7.0 and this one, with going back. The new features begin after `upgrade finish`

No bound on time is judged, since so many clients starve the cores."""
import os
import subprocess
import sys

import play
from play import SECONDS, SEED

from history import double_faults, faults, gaps, load, modules, past, upgrades
from history.suite import judge
from rig.core import LIB, build
from rig.rolling import installed_at
from rig.volumes import Volume, shell

FEATURES = "history.past history.backups history.addresses history.rollouts history.placement history.sets paced".split()
ORDINARY = [*faults.COMMON, *faults.OF_THREE, "move"]
WHILE_GROWING = "kill stop kill-often pause cut kill-client leave reboot empty-disk servers away retune late-relay".split()


class RoomyVolume(Volume):
    """A coordinator keeps no history on a disk with less than 1 GiB to spare."""

    def format(self):
        shell(f"mount -o remount,size=5G {self.pool}; truncate -s 4G {self.image}; mkfs.ext4 -q -b 4096 -J size=8 {self.image}")


def drawn(run, kinds, seconds, first=()):
    for step in play.drawn(run, faults.Faults(run).make, kinds, seconds, first):
        yield step
        if "history.gaps" in modules.names():
            gaps.await_whole(run)


def new_run(coordinators, has_volumes=False, **settings):
    return load.Run(ACTOR, SEED, False, 2, has_volumes, coordinators, early_checkpoint_bytes=65536, retired_limit_bytes=10**8, **settings)


def three():
    modules.use([*FEATURES, "history.gaps"])
    load.Volume = RoomyVolume
    run = new_run(3, has_volumes=True, log_limit_bytes=256 << 20)
    run.go(drawn(run, [*ORDINARY, *["power-loss", "power-loss-everywhere", *gaps.FAULTS] * 4], SECONDS, ["gap"]))


def five():
    modules.use([*FEATURES, "history.gaps", "history.double_faults"])
    run = new_run(5)
    run.go(drawn(run, [*ORDINARY, *[*double_faults.FAULTS, *gaps.FAULTS] * 4], SECONDS, ["two-disks"]))


def growing():
    modules.use([*FEATURES, "history.voters"])
    run = new_run(1)
    run.go(drawn(run, [*WHILE_GROWING, *["add-and-remove-two"] * 4], SECONDS, ["grow", "add-and-remove-two"]))


def upgrade():
    modules.use(["historians"])
    with installed_at(prefix := os.environ["PREVIOUS_PREFIX"]):
        run = new_run(3)

    def steps(upgrade):
        yield from upgrade.steps(SECONDS / 3)
        modules.use(FEATURES)
        for begin in modules.each("begin"):
            begin(run)
        began = past.now_ms()
        yield from drawn(run, ORDINARY, SECONDS / 2, ["reboot"])
        # A replay runs at low priority, so the clients may have finished none.
        for key in list(run.clients):
            run.end_client(key)
        subprocess.run([*run.cluster.switch.on_switch, sys.executable, "-m", "historians", run.hosts[0], str(began)], check=True)

    run.go(steps(upgrades.Upgrade(run, prefix)))
    name_modules_from_the_start()


def name_modules_from_the_start():
    """The judge takes the modules from the record's first event."""
    events = load.FOLDER / "events"
    events.write_text(events.read_text().replace('"modules": ["historians"]', '"modules": ' + str(FEATURES).replace("'", '"'), 1))


load.ROLES |= {"ON_EACH_HOST": ("server", "reader", "writer", "admin"), "ON_FIRST_HOST": ("side-writer", "commands", "unlucky", "watch"),
               "REMOTE": ("operator", "python", "unlucky-python")}
ACTOR = build(f"{LIB}/history/actor.cpp")
{each.__name__: each for each in (three, five, growing, upgrade)}[sys.argv[1]]()
judge(f"seed {SEED}", with_bounds=False)
