"""A cluster that is starved of CPU while faults overlap. Overload may cost time, so only its answers are judged."""
import contextlib
import os
import queue
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster_judge import ClusterJudge
from .cluster_runs import CALM, cluster, paused
from .faults import family
from .record import Record
from .stage import insist, pinned, wait_for

SAFETY = {"ballast", "clean-exit", "grace", "in-force", "intact", "leaks", "once", "one-log", "replicas", "waits"}
SECONDS = 30
HANDS = 4  # faults at once
PATIENCE = 120  # seconds for any one step


class Tormentor:
    """Deals faults to one machine at a time. Several share a cluster, and never the same machine."""

    def __init__(self, rig, cores, crowded_core, coordinator_disk):
        self.rig, self.stage, self.dice = rig, rig.stage, random.Random(rig.stage.dice.random())
        self.cores, self.crowded_core = cores, crowded_core
        self.coordinator_disk = coordinator_disk  # only one may be missing at a time

    def work(self, machines, until):
        while time.monotonic() < until:
            machine = machines.get()
            if self.dice.random() < 0.7:
                faults = [self.pause, self.cut, self.starve_threads, self.crowd, self.kill_agent, self.reboot]
                if machine.is_host:
                    faults += [self.damage_disk, self.damage_disk, self.replace_under_a_reader, self.lose_disk_only, self.leave]
                    machine.worker.order("stall", self.dice.randint(1, 3), self.dice.choice([0.1, 0.5, 3]))
                else:
                    faults += [self.damage_store]
                self.dice.choice(faults)(machine)
                time.sleep(self.dice.uniform(0, 3))  # frees must flow at times, or none can be early
            machines.put(machine)

    def linger(self):
        time.sleep(self.dice.uniform(0, self.dice.choice([0.3, 1, 3])))

    def pause(self, machine):
        with paused(self.dice.sample(machine.processes(), self.dice.randint(1, len(machine.processes())))):
            self.linger()

    def cut(self, machine):
        with self.rig.cut([machine]):
            self.linger()

    @contextlib.contextmanager
    def hog(self, cores, spinners):
        hog = self.stage.start_client("gracetree-audit-cluster", pinned(cores), role="hog", spinners=spinners)
        yield
        hog.kill()

    def crowd(self, _):
        with self.hog(self.cores, self.dice.choice([10, 40, 120])):
            time.sleep(self.dice.uniform(1, 3))

    def starve_threads(self, machine):
        """Some threads wait for a core while the rest of their process runs on, which no signal can arrange."""
        def move(threads, cores):
            for thread in threads:
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread, cores)

        def threads():
            return [int(task.name) for process in machine.processes() for pid in family(process.child.pid)
                    for task in Path(f"/proc/{pid}/task").glob("*")]

        with self.hog([self.crowded_core], 200):
            move([thread for thread in threads() if self.dice.random() < 0.4], [self.crowded_core])
            time.sleep(self.dice.uniform(1, 4))
            move(threads(), self.cores)

    def kill_agent(self, machine):
        for _ in range(self.dice.randint(1, 3)):
            machine.agent.kill()
            self.linger()
            machine.start_agent()
            time.sleep(self.dice.uniform(0, 0.5))

    def reboot(self, machine, damage=None):
        machine.power_off()
        if damage:
            damage()
        self.linger()
        machine.start()
        if machine.is_host or damage:
            machine.await_service(PATIENCE)
        if machine.is_host:
            machine.fence_the_dead(PATIENCE)

    def damage_disk(self, machine):
        if self.dice.random() < 0.5:
            return self.reboot(machine, machine.wipe)
        machine.await_service(PATIENCE)
        with paused(machine.processes()):
            time.sleep(0.2)
            machine.back_up()
        self.linger()
        if self.dice.random() < 0.5:
            self.reboot(machine)
        return self.reboot(machine, machine.roll_back)

    def damage_store(self, machine):
        if self.coordinator_disk.acquire(blocking=False):
            self.damage_disk(machine)
            self.coordinator_disk.release()

    def replace_under_a_reader(self, host):
        """A new incarnation starts while the old one's reader is still in its section."""
        survivor = host.worker
        survivor.order("stall", 1, 600)
        self.linger()
        host.agent.kill()
        host.lose_memory()
        if self.dice.random() < 0.5:
            host.wipe()
        host.start()
        host.await_service(PATIENCE)
        self.linger()
        survivor.kill()
        host.fence_the_dead(PATIENCE)

    def lose_disk_only(self, host):
        """The segment, its readers and its writers stay."""
        host.agent.kill()
        host.wipe()
        self.linger()
        host.start_agent()
        host.incarnation(PATIENCE)

    def leave(self, host):
        self.stage.quit([host.worker])
        for verb in ("leave", "join"):
            insist(lambda: host.command("host", verb, host.name, "--host", host.name), f"{host.name} to {verb}", PATIENCE)
            if self.dice.random() < 0.3:
                self.kill_agent(host)
            self.linger()
        host.start_worker()
        host.await_service(PATIENCE)


def judge(folder):
    return ClusterJudge(Record(folder), only=SAFETY)


def starved(stage):
    """Eight members share one or two cores with hogs, under four faults at once. Then all power may fail."""
    crowded_core, *others = stage.dice.sample(sorted(os.sched_getaffinity(0)), min(3, len(os.sched_getaffinity(0))))
    cores = others[:stage.dice.randint(1, 2)] or [crowded_core]
    load = dict(wrapper=pinned(cores), writes_per_second=200, ballast_per_second=stage.dice.choice([500, 4000]), ballast_bytes=40)
    with cluster(stage, hosts=5, load=load, patience=PATIENCE) as rig:
        machines = queue.SimpleQueue()
        for machine in rig.machines:
            machines.put(machine)
        coordinator_disk, until = threading.Lock(), time.monotonic() + SECONDS
        with ThreadPoolExecutor(HANDS) as pool:
            for job in [pool.submit(Tormentor(rig, cores, crowded_core, coordinator_disk).work, machines, until) for _ in range(HANDS)]:
                job.result()
        for machine in rig.machines:
            machine.await_service(PATIENCE)
        if stage.dice.random() < 0.5:
            rig.black_out()
            rig.start(rig.machines, PATIENCE)
            time.sleep(CALM)


def await_checkpoints(rig):
    wait_for(lambda: all(any(machine.disk.glob("*.checkpoint")) for machine in rig.coordinators), "checkpoints", PATIENCE)


def new_disks(stage):
    """Each coordinator in turn gets an empty disk, as soon as the one before says that it serves. Checkpoints take seconds to copy."""
    with cluster(stage, hosts=2, begin=lambda rig: rig.start_padded(2000), patience=PATIENCE, checkpoint_bytes=128 << 20) as rig:
        await_checkpoints(rig)
        time.sleep(CALM)  # for the log to be trimmed
        for machine in stage.dice.sample(rig.coordinators, 3):
            machine.power_off()
            machine.wipe()
            rig.start([machine], PATIENCE)
        time.sleep(CALM)


def half_restored(stage):
    """An agent is killed while it restores a checkpoint. A stall has kept the log whole, so nothing tells its successor to restore."""
    def begin(rig):
        rig.start_padded(600)
        rig.hosts[0].worker.order("stall", 1, 60)

    with cluster(stage, hosts=3, begin=begin, patience=60, checkpoint_bytes=128 << 20) as rig:
        await_checkpoints(rig)
        victim = rig.hosts[1]
        wait_for(lambda: any(victim.disk.glob("*.checkpoint")), f"{victim.name} to cache a checkpoint", PATIENCE)
        for machine in [*rig.coordinators, victim]:
            machine.power_off()
        for machine in [*rig.coordinators[:2], victim]:
            machine.start()
        victim.agent.await_event("restore")
        victim.agent.kill()
        rig.start([rig.coordinators[2]])
        time.sleep(2)
        victim.start_agent()
        victim.await_service(15)
        rig.hosts[0].worker.kill()
        rig.hosts[0].start_worker()
        time.sleep(CALM)
