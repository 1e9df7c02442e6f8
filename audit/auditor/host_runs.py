"""The runs on one domain: who works, and what goes wrong when."""
import contextlib
import os
import time

from .host_judge import HostJudge
from .record import Record

WORKER = dict(busy_readers=3, guarded_readers=2, writers=2, interrupters=1, waiters=1, flooders=1, visitors=1,
              sleepers=2, writes_per_second=1200, interrupts_per_second=1000)
READERS = range(1, 1 + WORKER["busy_readers"] + WORKER["guarded_readers"])
STALL = 2.4  # seconds: long enough that a report is due


class Rig:
    """A witness that is never faulted and keeps no house, `gracetree watch`, and workers."""

    def __init__(self, stage, **settings):
        self.stage = stage
        self.domain = f"audit-{os.getpid()}-{stage.folder.name}"
        self.settings = dict(domain=self.domain, retired_limit=256 << 20, block_bytes=0, max_processors=251,
                             fanout=stage.dice.choice([2, 3, 4, 16, 32])) | settings
        stage.log("settings", **self.settings)

    def client(self, role, **threads):
        return self.stage.start_client("gracetree-audit-host", role=role, **self.settings, **threads)

    def worker(self, **changes):
        return self.client("worker", **WORKER | dict(keeper=1, drains=self.stage.dice.randrange(2)) | changes)

    def watcher(self):
        return self.stage.start_command("watch", self.domain, "--no-frees", role="watch", keeper=1)

    def workers(self, count, **changes):
        started = [self.worker(**changes) for _ in range(count)]
        for worker in started:
            worker.await_event("ready")
        return started


@contextlib.contextmanager
def domain(stage, **settings):
    rig = Rig(stage, **settings)
    try:
        witness = rig.client("witness", **WORKER | dict(sleepers=24, flooders=0, visitors=0, writers=1, drains=1))
        witness.watch_sleepers()
        rig.watcher()
        yield rig
        rig.workers(1, visitors=0, drains=1)
        time.sleep(0.5)
        witness.log_sleepers()
        stage.quit([witness])
        stage.quit(stage.alive("worker"))
        closer = rig.client("closer", keeper=1)
        closer.await_event("ready", seconds=60)
        stage.quit(stage.alive())
    finally:
        stage.command("segments", "--remove", rig.domain)


def judge(folder):
    return HostJudge(Record(folder), folder)


def brief(stage):
    """One of each fault, overlapping, and then a flood."""
    with domain(stage) as rig:
        first, second, third = rig.workers(3)
        time.sleep(1.2)
        first.order("stall", 1, STALL)
        first.order("lost-exit", 2, STALL)
        second.order("stall", 4, 60)
        time.sleep(0.3)
        second.kill()
        third.pause()
        time.sleep(STALL)
        third.resume()
        first.order("flood", 0, 2.6)
        time.sleep(2.6)


def stalls(stage):
    """Stalls alone, behind one another, with the housekeepers stopped, and with nothing retired."""
    with domain(stage) as rig:
        workers = rig.workers(3)
        time.sleep(1.2)
        for delay, worker in enumerate(workers):
            worker.order("stall", stage.dice.choice(READERS), 4.2 - delay * 0.9)
            time.sleep(0.9)
        time.sleep(2)
        for stopped in (stage.alive("watch") + workers[1:], workers):
            workers[0].order("stall", 1, STALL + 0.2)
            time.sleep(0.15)
            for process in stopped:
                process.pause()
            time.sleep(STALL)
            for process in stopped:
                process.resume()
            time.sleep(0.6)
        stage.alive("watch")[0].pause()
        time.sleep(STALL)
        stage.alive("watch")[0].resume()


def miscounts(stage):
    """Each miscount, during a storm of interrupts."""
    with domain(stage) as rig:
        workers = rig.workers(2, interrupts_per_second=20_000)
        time.sleep(1.2)
        for verbs in (("extra-exit", "lost-enter"), ("lost-exit", "extra-enter")):
            for verb, thread in zip(verbs, stage.dice.sample(READERS, 2)):
                stage.dice.choice(workers).order(verb, thread, STALL)
            time.sleep(STALL + 0.6)
        time.sleep(1)


def flood(stage):
    """Expedited requests as fast as two processes can make them."""
    with domain(stage) as rig:
        workers = rig.workers(3)
        time.sleep(1)
        for worker in workers[:2]:
            worker.order("flood", 0, 5)
        time.sleep(5.2)


def cap(stage):
    """64 KiB blocks against a small cap, behind a stalled reader."""
    with domain(stage, block_bytes=64 << 10, retired_limit=32 << 20) as rig:
        workers = rig.workers(2)
        time.sleep(1.1)
        workers[0].order("stall", 1, STALL)
        time.sleep(2 * STALL)


def massacre(stage):
    """Every process that keeps house is killed at once, with frees queued behind a stalled reader."""
    with domain(stage) as rig:
        for round_ in range(4):
            workers = rig.workers(3)
            time.sleep(0.4)
            workers[0].order("stall", 1, 60)
            time.sleep(0.3)
            victims = workers + stage.alive("watch")
            for process in victims:
                process.pause()
            for process in victims:
                process.kill()
            time.sleep(0.3 * round_)
            rig.watcher()
        rig.workers(1)
        time.sleep(STALL)


def chaos(stage, faults=1000):
    """Kills, pauses, exits, stalls, miscounts and floods, drawn at random and overlapping."""
    dice = stage.dice
    with domain(stage) as rig:
        rig.workers(4, writes_per_second=2000)
        resumes = {}
        for _ in range(faults):
            time.sleep(dice.uniform(0, 0.06))
            for process in [process for process, due in resumes.items() if due < time.monotonic()]:
                process.resume()
                del resumes[process]
            victim = dice.choice(stage.alive("worker") + stage.alive("watch"))
            draw = dice.random()
            if draw < 0.4:
                resumes.pop(victim, None)
                victim.kill()
                rig.watcher() if victim.about["role"] == "watch" else rig.worker(writes_per_second=2000)
            elif not victim.paused:
                victim.pause()
                resumes[victim] = time.monotonic() + dice.choice([0.001, 0.01, 0.1, 0.1, 1.3]) * dice.random()
            if draw > 0.9:
                verb = dice.choice(["stall", "flood", "lost-exit", "extra-exit", "lost-enter", "extra-enter"])
                dice.choice(stage.alive("worker")).order(verb, dice.choice(READERS), dice.uniform(0, 0.2))
        for process in resumes:
            process.resume()
        time.sleep(STALL)
