"""Plays the outside world for harness/audit/machine: each member gets a network namespace, a clock and an ext4 disk of its own."""
import argparse
import contextlib
import ctypes
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .faults import cut_power, run, send
from .machine import ClusterFile, segments_of
from .network import Switch
from .real_machines import DRAIN, note
from .record import read_events, text
from .stage import wait_for

AUDIT = Path(__file__).resolve().parent.parent
LOAD = 280  # seconds; the longer play takes about 260
RECORDED = 1000  # records a second, from all hosts together
OUTAGE, CALM = 4, 5
NEW_MOUNT_NAMESPACE = 0x20000


class Box:
    """One stand-in machine."""

    def __init__(self, world, index, name):
        self.world, self.index, self.name = world, index, name
        self.home = world.folder / "machines" / name
        self.disk, self.image = self.home / "disk", self.home / "disk.img"
        self.record = world.folder / "record" / name
        self.director = None
        self.starts = 0

    def build(self, cleanup):
        shutil.copytree(self.world.folder / "site", self.home)
        self.disk.mkdir()
        run("mkfs.ext4", "-q", "-m", 0, self.image, "1G")
        self.mount()
        cleanup.callback(self.dismantle)

    def mount(self):
        run("mount", "-o", "loop", self.image, self.disk)

    def signal(self, number):
        pids = self.world.switch.pids(self.index)
        send(pids, number)
        return pids

    def switch_off(self):
        wait_for(lambda: not self.signal(signal.SIGKILL), f"{self.name} to stop")
        if self.director:
            self.director.wait()
        wait_for(lambda: subprocess.run(["umount", self.disk], check=False, capture_output=True).returncode == 0, "the disk to be free")

    def dismantle(self):
        self.switch_off()
        self.image.unlink()
        for segment in segments_of(ClusterFile(self.home / "cluster.toml").members[self.name]):
            segment.unlink()

    def start(self, *options):
        run(*self.world.switch.inside(self.index), "ip", "neighbour", "flush", "all")  # as a reboot would
        self.director = subprocess.Popen(map(str, [
            *self.world.switch.inside_with_clock(self.index),
            AUDIT / "machine", self.world.build, self.home / "cluster.toml", self.name, self.record, "--witness", self.world.witness,
            "--until", self.world.until, "--recorded", RECORDED // len(self.world.hosts), *options]))
        self.starts += 1

    def state(self):
        """That of the agent that was started last, or None before it runs."""
        files = sorted(self.record.glob(f"start{self.starts - 1}/*.events"), key=lambda path: int(path.stem))
        states = read_events(files[0], 0)[0].get("state") if files else None
        return states and text(states[-1].a)

    def has_said(self, words):
        return any(words in log.read_text() for log in self.record.glob(f"start{self.starts - 1}/*.log"))

    def has_backup(self):
        return (self.disk / f"{self.name}.old").exists()

    def fill_disk(self):
        """To the last block, and for good."""
        subprocess.run(["fallocate", "-l", "1G", self.disk / "ballast"], check=False, stderr=subprocess.DEVNULL)
        subprocess.run(["dd", "if=/dev/zero", f"of={self.disk / 'ballast'}", "bs=1k", "oflag=append,sync", "conv=notrunc"], check=False,
                       stderr=subprocess.DEVNULL)
        run("sync", "--file-system", self.disk)

    def empty_disk(self):
        (self.disk / "ballast").unlink()


class World:
    def __init__(self, build, hosts, folder, cleanup):
        self.build, self.folder = build, folder
        self.switch = Switch(3 + hosts)
        cleanup.callback(self.switch.destroy)
        self.witness = f"{self.switch.own_address}:7400"
        settings = {"state_directory": "disk", "fanout": 2, "checkpoint_bytes": 2 << 20}
        file = self.switch.init_cluster(build / "gracetree", folder / "site", 3, hosts, settings, "--state", "disk")
        self.boxes = [Box(self, index, name) for index, name in enumerate(ClusterFile(file).members)]
        for box in self.boxes:
            box.build(cleanup)
        self.coordinators, self.hosts = self.boxes[:3], self.boxes[3:]
        self.until = time.time() + LOAD
        self._start_witness(cleanup)

    def _start_witness(self, cleanup):
        """On the switch itself, so that a box that is cut off loses it too."""
        witness = subprocess.Popen([*self.switch.on_switch, AUDIT / "witness", self.folder / "record", "serve", self.witness])
        cleanup.callback(witness.wait)
        cleanup.callback(witness.kill)

    def log(self, what, boxes):
        note(self.folder / "record", what, [box.name for box in boxes])

    def root(self):
        return wait_for(lambda: next((box for box in self.coordinators if box.state() == "root"), None), "a root", 60)

    def _plug(self, boxes, side):
        self.switch.plug([box.index for box in boxes], side)

    @contextlib.contextmanager
    def cut(self, *sides):
        """Parts each list of boxes from the others and from the rest."""
        boxes = [box for side in sides for box in side]
        self.log("cut", boxes)
        for number, side in enumerate(sides, 1):
            self._plug(side, number)
        self.log("in-place", boxes)
        yield
        self._plug(boxes, 0)
        self.log("heal", boxes)

    @contextlib.contextmanager
    def paused(self, boxes):
        for box in boxes:
            box.signal(signal.SIGSTOP)
        yield
        for box in boxes:
            box.signal(signal.SIGCONT)

    @contextlib.contextmanager
    def off(self, boxes, disks=None, silently=False):
        """Stops everything at once, and drops what the disks had not synced. Unless it is silent, peers' connections are reset."""
        with self.cut(boxes) if silently else contextlib.nullcontext():
            self.log("power-off", boxes)
            for box in boxes:
                box.signal(signal.SIGSTOP)
            for box in boxes:
                cut_power(box.disk)
            for box in boxes:
                box.switch_off()
                box.mount()
            yield
        for box in boxes:
            disk = (disks or {}).get(box, "kept")
            box.start("--disk", "copied" if disk == "old" and not box.has_backup() else disk)
        for box in boxes:
            wait_for(box.state, f"{box.name} to start")

    @contextlib.contextmanager
    def full(self, boxes):
        """A host's full disk is not noted, since it excuses nothing."""
        coordinators = [box for box in boxes if box in self.coordinators]
        self.log("fill", coordinators)
        for box in boxes:
            box.fill_disk()
        yield
        for box in boxes:
            box.empty_disk()
        self.log("empty", coordinators)


def hold(fault, seconds=OUTAGE, calm=CALM):
    with fault:
        time.sleep(seconds)
    time.sleep(calm)


def singles(world, dice):
    """Each kind of fault in turn, with time to recover."""
    def lose_power(boxes, disks=None):
        hold(world.off(boxes, disks), OUTAGE - 1, CALM + 3)

    first = world.hosts[0]
    hold(world.cut(dice.sample(world.hosts, 2)))
    hold(world.cut([world.root()]))
    hold(world.cut([world.root(), dice.choice(world.hosts)]))
    for seconds in (OUTAGE, 25):
        hold(world.cut(*([box] for box in dice.sample(world.coordinators, 2))), seconds)
    hold(world.paused([first]))
    hold(world.paused([world.root()]))
    root = world.root()
    lose_power([root, first], {root: "copied", first: "copied"})
    lose_power([first], {first: "old"})
    lose_power(world.boxes, {root: "old"})
    lose_power(world.boxes, {world.root(): "empty", dice.choice(world.hosts): "empty"})
    lose_power(dice.sample(world.coordinators, 2))
    with world.full(world.hosts):
        time.sleep(OUTAGE)
        lose_power([first])
    hold(world.full([world.root()]), 3 * OUTAGE, 3 * CALM)
    hold(world.full(world.coordinators), 3 * OUTAGE, 0)


def relapses(world, dice):
    """As the run cluster-relapses, but with real partitions, deaths that may be silent, and disks that lose unsynced writes."""
    def linger():
        return dice.uniform(0, dice.choice([0.15, 0.5, 1]))

    def off(boxes):
        return world.off(boxes, {frail: dice.choice(["kept", "copied", "old", "empty"])}, silently=dice.random() < 0.6)

    while time.time() < world.until - 30:
        frail = dice.choice(world.coordinators)
        hold(off(dice.choice([[world.root()], dice.sample(world.coordinators, 2), world.coordinators, world.boxes])), linger(), 0)
        for _ in range(dice.randint(1, 4)):
            time.sleep(linger())
            victims = dice.sample(world.coordinators, dice.choice([1, 1, 1, 2])) + [dice.choice(world.hosts)] * (dice.random() < 0.3)
            hold(dice.choice([off, off, world.cut, world.paused])(victims), linger() * dice.choice([1, 3]), 0)
        wait_for(lambda: all(box.state() in ("root", "standby", "joined") for box in world.boxes), "every member to serve", 60)
        time.sleep(CALM / 2)


def splits(world, dice):
    """The coordinator that restarts etcd is cut off just as it has found a second voter."""
    while time.time() < world.until - 20:
        hold(world.off(world.coordinators), 0, 0)
        seed = wait_for(lambda: next((box for box in world.coordinators if box.has_said("restarting etcd")), None), "a cold restart")
        wait_for(lambda: seed.has_said("etcd is serving"), "a second voter")
        time.sleep(dice.uniform(0, dice.choice([0.02, 0.3])))
        hold(world.cut([seed]), dice.uniform(0.2, dice.choice([1, 3.5])), CALM - 1)


PLAYS = {play.__name__: play for play in (singles, relapses, splits)}


def perform(world, play, dice):
    for box in world.boxes:
        box.start(*(["--stall-at", time.time() + 10] if box is world.hosts[0] else []))
    time.sleep(17)
    play(world, dice)
    for box in world.boxes:
        box.director.wait(max(0, world.until - time.time()) + DRAIN + 60)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20))
    parser.add_argument("--hosts", type=int, default=5)
    parser.add_argument("--play", choices=PLAYS, default="singles", help="faults one at a time, or during recovery from others")
    options = parser.parse_args()
    # Mounts of its own, since a copy in anyone else's namespace would keep a dead disk alive.
    if ctypes.CDLL(None).unshare(NEW_MOUNT_NAMESPACE) != 0:
        parser.error("this needs root")
    run("mount", "--make-rprivate", "/")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = Path(tempfile.mkdtemp(prefix="gracetree-namespaces-"))
    print(f"seed {options.seed}, record {folder / 'record'}", flush=True)
    with contextlib.ExitStack() as cleanup:
        perform(World(options.build.resolve(), options.hosts, folder, cleanup), PLAYS[options.play], random.Random(options.seed))
    status = subprocess.run([AUDIT / "judge", folder / "record"], check=False).returncode
    if status == 0:
        shutil.rmtree(folder)
    return status
