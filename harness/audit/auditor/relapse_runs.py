"""Runs in which further faults strike while the cluster is still recovering from the last."""
import contextlib
import signal
import time

from .cluster_runs import CALM, cluster, paused
from .faults import family, send
from .stage import wait_for


def seed_of_etcd(rig, sign):
    """The coordinator that is restarting etcd alone, once its output has `sign`."""
    return wait_for(lambda: next((machine for machine in rig.coordinators if sign in machine.agent.output()), None),
                    "a coordinator to restart etcd")


def restart_coordinators(rig, between=lambda: None):
    for machine in rig.coordinators:
        machine.agent.kill()
        machine.lose_memory()  # Otherwise each would restart its etcd in place.
    between()
    for machine in rig.coordinators:
        machine.start_agent()


class Joiners:
    """The two coordinators that are to join `first`. Neither may join before it has heard from the other."""

    def __init__(self, rig, first):
        self._folders = {machine: set(machine.disk.glob("etcd/*")) for machine in rig.coordinators if machine is not first}

    def has_started_etcd(self, machine):
        return bool(set(machine.disk.glob("etcd/*")) - self._folders[machine])

    def in_order(self):
        """Waits until one of them starts its etcd, and returns that one and the other."""
        wait_for(lambda: any(map(self.has_started_etcd, self._folders)), "a joiner to start etcd")
        return sorted(self._folders, key=self.has_started_etcd, reverse=True)


def false_starts(stage):
    """The coordinators restart together, and one is killed again while the others join its etcd."""
    with cluster(stage, hosts=3) as rig:
        for round_ in range(10):
            restart_coordinators(rig)
            first = seed_of_etcd(rig, "waits for a second member")
            time.sleep(stage.dice.uniform(0, 0.4))
            victim = first if round_ % 4 else stage.dice.choice(rig.coordinators)
            victim.agent.kill()
            time.sleep(stage.dice.uniform(0, 1))
            victim.start_agent()
            time.sleep(CALM + 1)
        time.sleep(CALM)


def dead_end(stage, rounds=6):
    """A coordinator restarts etcd alone several times, and nobody joins it, or only for a moment. It starts once without its
    disk, so the others go on from an older one. Then the disk is back, as an old one."""
    def restart_in_vain(joining):
        restart_coordinators(rig)
        first = seed_of_etcd(rig, "restarting etcd from this disk")
        with paused([machine.agent for machine in rig.coordinators if machine is not first and not joining]):
            seed_of_etcd(rig, "waits for a second member")
            time.sleep(joining)
            for machine in rig.coordinators:
                machine.agent.kill()
        return first

    with cluster(stage, hosts=3) as rig:
        for round_ in range(rounds):
            for joining in (0, 0, 0, stage.dice.uniform(0, 0.25) if round_ else 0):
                first = restart_in_vain(joining)
            first.back_up()
            first.wipe()
            rig.start(rig.coordinators)
            time.sleep(CALM)
            restart_coordinators(rig, first.roll_back)
            for machine in rig.coordinators:
                machine.await_service()
            time.sleep(CALM)


def rivals(stage, rounds=4):
    """Two coordinators join a restarted etcd while they cannot reach each other, so the later takes the earlier for a dead
    learner, which by then votes. Both die, and then the third loses its disk."""
    with cluster(stage, hosts=3) as rig:
        for _ in range(rounds):
            restart_coordinators(rig)
            first = seed_of_etcd(rig, "restarting etcd from this disk")
            joiners = Joiners(rig, first)
            earlier, later = joiners.in_order()
            earlier.agent.pause()
            with rig.estranged(earlier, later):
                time.sleep(0.12)
                earlier.agent.resume()
                wait_for(lambda: joiners.has_started_etcd(later), f"{later.name} to start etcd")
                later.agent.kill()
                earlier.agent.kill()
            time.sleep(1.5)
            first.power_off()
            first.wipe()
            rig.start(rig.coordinators)
            time.sleep(CALM)


def promotions(stage, rounds=20):
    """A joiner's etcd is paused just before its promotion, which its agent may hear of though its disk does not. All three die, and
    the one that promoted it loses its disk."""
    with cluster(stage, hosts=3) as rig:
        for _ in range(rounds):
            restart_coordinators(rig)
            first = seed_of_etcd(rig, "restarting etcd from this disk")
            joiner, third = Joiners(rig, first).in_order()
            send([first.agent.child.pid], signal.SIGSTOP)  # its etcd runs on
            third.agent.pause()
            time.sleep(0.3)
            send(family(joiner.agent.child.pid)[1:], signal.SIGSTOP)
            send([first.agent.child.pid], signal.SIGCONT)
            time.sleep(0.3)
            restart_coordinators(rig, first.wipe)
            for machine in rig.coordinators:
                machine.await_service(10)
            time.sleep(1)
        time.sleep(CALM)


def relapses(stage, rounds=10):
    """One, two or three coordinators restart, or every member does. Up to four more faults follow, each within a second.
    In each round one coordinator's disk may be emptied, or go back to a copy from the middle of an earlier recovery."""
    dice = stage.dice

    def linger():
        time.sleep(dice.uniform(0, dice.choice([0.15, 0.5, 1])))

    def meddle_with_disk(machine):
        if machine is not frail or not machine.disk.exists():
            return
        if dice.random() < 0.5 and machine.has_backup():
            machine.roll_back()
        else:
            machine.back_up()
            if dice.random() < 0.4:
                machine.wipe()

    @contextlib.contextmanager
    def off(machines):
        for machine in machines:
            machine.power_off()
        for machine in machines:
            meddle_with_disk(machine)
        yield
        for machine in machines:
            machine.start()

    def some():
        return dice.sample(rig.coordinators, dice.choice([1, 1, 1, 2, 3])) + [rig.host()] * (dice.random() < 0.3)

    with cluster(stage, hosts=3) as rig:
        for _ in range(rounds):
            frail = dice.choice(rig.coordinators)
            rig.host().worker.order("stall", 1, dice.uniform(0, 1.5))
            with off(dice.choice([[rig.root()], dice.sample(rig.coordinators, 2), rig.coordinators, rig.machines])):
                linger()
            for _ in range(dice.randint(1, 4)):
                linger()
                victims = some()
                with dice.choice([off, off, rig.cut, lambda machines: paused([machine.agent for machine in machines])])(victims):
                    linger()
            for machine in rig.machines:
                machine.await_service()
            time.sleep(CALM)
