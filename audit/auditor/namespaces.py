"""Plays the outside world for audit/machine: each member gets a network namespace, a clock and an ext4 disk of its own."""
import argparse
import contextlib
import ctypes
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .machine import ClusterFile, segments_of
from .real_machines import DRAIN, note
from .record import read_events, text
from .stage import send, wait_for

AUDIT = Path(__file__).resolve().parent.parent
LOAD = 255  # seconds; the faults below take about 235
RECORDED = 1000  # records a second, from all hosts together
OUTAGE, CALM = 4, 5
WITNESS = "10.214.0.254"
NEW_MOUNT_NAMESPACE = 0x20000
EXT4_SHUTDOWN, DROP_UNSYNCED = 0x8004587D, struct.pack("I", 2)


def run(*words):
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


class Box:
    """One stand-in machine."""

    def __init__(self, world, index, name):
        self.world, self.index, self.name = world, index, name
        self.space = f"{world.switch}-{index}"
        self.home = world.folder / "machines" / name
        self.disk, self.image = self.home / "disk", self.home / "disk.img"
        self.record = world.folder / "record" / name
        self.director = None

    def build(self, cleanup):
        run("ip", "netns", "add", self.space)
        cleanup.callback(run, "ip", "netns", "delete", self.space)
        run("ip", "-n", self.world.switch, "link", "add", f"port{self.index}", "up", "master", "side0", "type", "veth",
            "peer", "name", "eth0", "netns", self.space)
        run("ip", "-n", self.space, "address", "add", f"{address(self.index)}/24", "dev", "eth0")
        for link in ("eth0", "lo"):
            run("ip", "-n", self.space, "link", "set", link, "up")
        shutil.copytree(self.world.folder / "site", self.home)
        self.disk.mkdir()
        run("mkfs.ext4", "-q", "-m", 0, self.image, "1G")
        self.mount()
        cleanup.callback(self.dismantle)

    def mount(self):
        run("mount", "-o", "loop", self.image, self.disk)

    def signal(self, number):
        pids = list(map(int, run("ip", "netns", "pids", self.space).split()))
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
        self.director = subprocess.Popen(map(str, [
            "nsenter", f"--net=/run/netns/{self.space}", "unshare", "--fork", "--time", "--monotonic", 1000 * self.index,
            AUDIT / "machine", self.world.build, self.home / "cluster.toml", self.name, self.record, "--witness", f"{WITNESS}:7400",
            "--until", self.world.until, "--recorded", RECORDED // len(self.world.hosts), *options]))

    def is_root(self):
        newest = max(self.record.glob("start*/*.events"), key=lambda path: int(path.stem))
        return [text(state.a) for state in read_events(newest, 0)[0].get("state", [])][-1:] == ["root"]


def address(index):
    return f"10.214.0.{index + 1}"


class World:
    def __init__(self, build, hosts, folder, cleanup):
        self.build, self.folder = build, folder
        self.switch = f"gracetree-audit-{os.getpid()}"
        addresses = [address(index) for index in range(3 + hosts)]
        run(build / "gracetree", "init", folder / "site", "--state", "disk", "--coordinators", ",".join(addresses[:3]),
            "--hosts", ",".join(addresses[3:]))
        file = folder / "site" / "cluster.toml"
        settings = {"state_directory": '"disk"', "fanout": 2, "checkpoint_bytes": 2 << 20}
        kept = [line for line in file.read_text().splitlines() if line.split(" ")[0] not in settings]
        file.write_text("\n".join([*(f"{key} = {value}" for key, value in settings.items()), *kept]))
        run("ip", "netns", "add", self.switch)
        cleanup.callback(run, "ip", "netns", "delete", self.switch)
        for side in range(3):
            run("ip", "-n", self.switch, "link", "add", f"side{side}", "up", "type", "bridge")
        self.boxes = [Box(self, index, name) for index, name in enumerate(ClusterFile(file).members)]
        for box in self.boxes:
            box.build(cleanup)
        self.coordinators, self.hosts = self.boxes[:3], self.boxes[3:]
        self.until = time.time() + LOAD
        self._start_witness(cleanup)

    def _start_witness(self, cleanup):
        """On the switch itself, so that a box that is cut off loses it too."""
        run("ip", "-n", self.switch, "address", "add", f"{WITNESS}/24", "dev", "side0")
        witness = subprocess.Popen(["nsenter", f"--net=/run/netns/{self.switch}", AUDIT / "witness", self.folder / "record", "serve",
                                    f"{WITNESS}:7400"])
        cleanup.callback(witness.wait)
        cleanup.callback(witness.kill)

    def log(self, what, boxes):
        note(self.folder / "record", what, [box.name for box in boxes])

    def root(self):
        return wait_for(lambda: next(filter(Box.is_root, self.coordinators), None), "a root", 60)

    def _plug(self, boxes, side):
        for box in boxes:
            run("ip", "-n", self.switch, "link", "set", f"port{box.index}", "master", f"side{side}")

    def cut(self, *sides, seconds=OUTAGE):
        """Parts each list of boxes from the others and from the rest."""
        boxes = [box for side in sides for box in side]
        self.log("cut", boxes)
        for number, side in enumerate(sides, 1):
            self._plug(side, number)
        self.log("in-place", boxes)
        time.sleep(seconds)
        self._plug(boxes, 0)
        self.log("heal", boxes)
        time.sleep(CALM)

    def pause(self, box):
        box.signal(signal.SIGSTOP)
        time.sleep(OUTAGE)
        box.signal(signal.SIGCONT)
        time.sleep(CALM)

    def lose_power(self, boxes, disks=None):
        """Stops everything at once, and drops what the disks had not synced."""
        self.log("power-off", boxes)
        for box in boxes:
            box.signal(signal.SIGSTOP)
        for box in boxes:
            handle = os.open(box.disk, os.O_RDONLY)
            fcntl.ioctl(handle, EXT4_SHUTDOWN, DROP_UNSYNCED)
            os.close(handle)
        for box in boxes:
            box.switch_off()
            box.mount()
        time.sleep(OUTAGE - 1)
        for box in boxes:
            box.start("--disk", (disks or {}).get(box, "kept"))
        time.sleep(CALM + 3)

    def fill_disks(self, boxes):
        self.log("fill", boxes)
        for box in boxes:
            subprocess.run(["fallocate", "-l", "1G", box.disk / "ballast"], check=False, stderr=subprocess.DEVNULL)
        time.sleep(3 * OUTAGE)
        for box in boxes:
            (box.disk / "ballast").unlink()
        self.log("empty", boxes)
        time.sleep(3 * CALM)


def play(world, dice):
    first = world.hosts[0]
    for box in world.boxes:
        box.start(*(["--stall-at", time.time() + 10] if box is first else []))
    time.sleep(17)
    world.cut(dice.sample(world.hosts, 2))
    world.cut([world.root()])
    world.cut([world.root(), dice.choice(world.hosts)])
    for seconds in (OUTAGE, 25):
        world.cut(*([box] for box in dice.sample(world.coordinators, 2)), seconds=seconds)
    world.pause(first)
    world.pause(world.root())
    root = world.root()
    world.lose_power([root, first], {root: "copied", first: "copied"})
    world.lose_power([first], {first: "old"})
    world.lose_power(world.boxes, {root: "old"})
    world.lose_power(world.boxes, {world.root(): "empty", dice.choice(world.hosts): "empty"})
    world.lose_power(dice.sample(world.coordinators, 2))
    world.fill_disks([world.root()])
    world.fill_disks(world.coordinators)
    for box in world.boxes:
        box.director.wait(max(0, world.until - time.time()) + DRAIN + 60)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20))
    parser.add_argument("--hosts", type=int, default=5)
    options = parser.parse_args()
    # Mounts of its own, since a copy in anyone else's namespace would keep a dead disk alive.
    if ctypes.CDLL(None).unshare(NEW_MOUNT_NAMESPACE) != 0:
        parser.error("this needs root")
    run("mount", "--make-rprivate", "/")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = Path(tempfile.mkdtemp(prefix="gracetree-namespaces-"))
    print(f"seed {options.seed}, record {folder / 'record'}", flush=True)
    with contextlib.ExitStack() as cleanup:
        play(World(options.build.resolve(), options.hosts, folder, cleanup), random.Random(options.seed))
    status = subprocess.run([AUDIT / "judge", folder / "record"], check=False).returncode
    if status == 0:
        shutil.rmtree(folder)
    return status
