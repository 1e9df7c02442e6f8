"""The runs on one domain: who works, and what goes wrong when."""
import contextlib
import json
import os
import time

from .faults import family
from .host_judge import HostJudge
from .record import Record
from .stage import CONTAINER, pinned, wait_for

WORKER = dict(busy_readers=3, guarded_readers=2, writers=2, interrupters=1, waiters=1, flooders=1, visitors=1,
              sleepers=2, writes_per_second=1200, interrupts_per_second=1000)
READERS = range(1, 1 + WORKER["busy_readers"] + WORKER["guarded_readers"])
STALL = 2.4  # seconds: long enough that a report is due


class Rig:
    """A witness that is never faulted and keeps no house, `gracetree watch`, and workers."""

    def __init__(self, stage, **settings):
        self.stage = stage
        self.domain = f"audit-{os.getpid()}-{stage.folder.name}"
        self.settings = dict(domain=self.domain, retired_limit=256 << 20, block_bytes=0, max_processors=251, heap_bytes=4 << 30,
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
def domain(stage, witness_works=True, prelude=None, **settings):
    rig = Rig(stage, **settings)
    try:
        if prelude:
            prelude(rig)
        work = WORKER | dict(flooders=0, visitors=0, writers=1) if witness_works else dict(no_heartbeat=1)
        witness = rig.client("witness", **work | dict(sleepers=24, drains=1))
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
        stage.kill_all()
        # The kernel can take a moment to let go of a dead process's mapping.
        wait_for(lambda: "in use" not in stage.command("segments", "--remove", rig.domain).stderr, "the segment to be free")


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
        first.order("flood", 0, 3)
        first.order("stick", 0, STALL)
        time.sleep(3)


def stalls(stage):
    """Stalls behind one another and with the housekeepers stopped, and a handler that sticks."""
    with domain(stage) as rig:
        workers = rig.workers(3)
        time.sleep(1.2)
        for worker in workers:
            worker.order("stall", stage.dice.choice(READERS), STALL)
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
        workers[1].order("stick", 0, STALL)
        time.sleep(STALL + 0.3)
        stage.alive("watch")[0].resume()


def miscounts(stage):
    """Each miscount, during a storm of interrupts."""
    with domain(stage) as rig:
        workers = rig.workers(2, interrupts_per_second=20_000)
        time.sleep(1.2)
        for verbs in (("extra-exit", "lost-enter"), ("lost-exit", "extra-enter"), ("lost-exit-in-loop", "lost-exit-in-stall")):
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


def cap_and_kills(stage):
    """Writers are killed on their way to the cap and at it. What they had set aside must come back."""
    with domain(stage, block_bytes=64 << 10, retired_limit=16 << 20) as rig:
        staller, *writers = rig.workers(3)
        for _ in range(8):
            staller.order("stall", 1, 0.5)
            for _ in range(8):
                time.sleep(stage.dice.uniform(0.02, 0.15))
                writers.pop(0).kill()
                writers.append(rig.worker())


def full_heap(stage):
    """The heap fills before the cap does."""
    with domain(stage, block_bytes=64 << 10, heap_bytes=48 << 20) as rig:
        workers = rig.workers(2)
        time.sleep(0.5)
        workers[0].order("stall", 1, STALL)
        time.sleep(STALL + 1)


def night(stage):
    """Nothing to do; then a lone replacement by a writer that goes to sleep; then a stall and a miscount with nothing
    retired, while an operator looks on."""
    with domain(stage, witness_works=False) as rig:
        rig.client("worker", keeper=1, sleepers=8, no_heartbeat=1).watch_sleepers()
        time.sleep(1.5)
        before = sum(process.cpu_ns() for process in stage.alive()), time.monotonic_ns()
        time.sleep(2)
        used = sum(process.cpu_ns() for process in stage.alive()) - before[0]
        stage.log("idle-cost", cores=used / (time.monotonic_ns() - before[1]))
        rig.client("worker", sleepers=1).await_event("sleeper")
        time.sleep(STALL)
        reader = rig.client("worker", busy_readers=2, read_only=1)
        reader.await_event("ready")
        reader.order("stall", 1, STALL + 0.4)
        time.sleep(2.1)
        holders = json.loads(stage.command("status", rig.domain, "--json").stdout)["domains"][0]["holders"]
        stage.log("holders", wanted=f"p{reader.id}/t1", holders=holders * (stage.plant != "blind-status"))
        stage.command("metrics", rig.domain)
        time.sleep(0.8)
        reader.order("lost-exit-in-loop", 2, STALL)
        time.sleep(STALL + 0.1)
        stage.alive("worker")[0].log_sleepers()


def crowd(stage):
    """4,000 processors, nearly all asleep, and 50,000 retirements a second, while other processes are killed."""
    with domain(stage, max_processors=4096, fanout=16) as rig:
        sleepers = [rig.client("worker", keeper=index % 2, sleepers=245) for index in range(16)]
        for process in sleepers:
            process.watch_sleepers()
        workers = rig.workers(5, writes_per_second=5000)
        for worker in workers[:3]:
            worker.order("stall", 1, 60)
            time.sleep(1)
            worker.kill()
            rig.worker(writes_per_second=5000)
        for process in sleepers:
            process.log_sleepers()


def adoptions(stage):
    """Processes are killed inside a handler, before its effect and after it, and so are those that take over."""
    with domain(stage) as rig:
        workers = rig.workers(2)
        for round_ in range(20):
            victim = workers.pop(0)
            for worker in (victim, *workers):
                worker.order("stick", round_ // 2 % 2, 0.4)
            time.sleep(0.1)
            victim.kill()
            workers += rig.workers(1)
            time.sleep(stage.dice.uniform(0, 0.3))


def throng(stage):
    """900 readers in sections at once, more than one scan covers, while their processes are stopped and killed."""
    with domain(stage, max_processors=2048) as rig:
        def start():
            return rig.client("worker", keeper=1, slow_readers=150)

        readers = [start() for _ in range(6)]
        rig.workers(1)
        for process in readers:
            process.await_event("ready")
        time.sleep(1)
        readers[-1].order("stall", stage.dice.randint(1, 150), STALL)
        time.sleep(STALL + 0.5)
        for process in readers[:3] + stage.alive("watch"):
            process.pause()
            time.sleep(STALL if process is readers[0] else 0.3)
            process.kill()
            start()
            time.sleep(1)


def wide(stage):
    """4,096 processors are in sections at once, as busy readers, under guards and in interrupts. One stalls, and their
    processes are stopped and killed. Writers elsewhere retire 20,000 versions a second."""
    dice = stage.dice
    with domain(stage, max_processors=8192) as rig:
        def start():
            return rig.client("worker", keeper=dice.randrange(2), wide_readers=2, processors_per_thread=512, interrupters=1,
                              interrupts_per_second=2000)

        readers = [start() for _ in range(4)]
        for process in readers:
            process.await_event("wide", 2)
        rig.workers(2, writes_per_second=5000)
        time.sleep(1)
        dice.choice(readers).order("stall", dice.randint(1, 2), STALL)
        time.sleep(STALL + 0.5)
        for victims in ([dice.choice(readers)], readers):
            for process in victims:
                process.pause()
            time.sleep(STALL)
            for process in victims:
                process.resume()
            time.sleep(1)
        for _ in range(12):
            for process in dice.choices(readers, k=8):
                process.pause()
                time.sleep(dice.uniform(0, 0.01))
                process.resume()
                time.sleep(0.02)
            readers.pop(0).kill()
            readers.append(start())
            readers[-1].await_event("wide", 2)
        time.sleep(STALL)


def execs(stage):
    """A reader replaces its process's program from inside a section. The process lives on, but its readers are gone."""
    with domain(stage) as rig:
        victim, _ = rig.workers(2)
        time.sleep(1)
        stage.log("kill", id=victim.id)
        victim.order("exec", 1)
        time.sleep(2 * STALL)
        victim.kill()


def forks(stage):
    """A reader forks inside a section. Its copy must neither end that section nor hold it once the reader is dead."""
    with domain(stage) as rig:
        victim, _ = rig.workers(2)
        time.sleep(0.5)
        victim.order("fork", 1, 60)
        time.sleep(1)
        victim.kill()
        time.sleep(STALL)


def crowded_cores(stage):
    """150 readers that never sleep on each of two cores, with writers. One stalls, and a process is stopped and killed."""
    cores = stage.dice.sample(sorted(os.sched_getaffinity(0)), 2)
    with domain(stage, max_processors=1024) as rig:
        def start():
            process = rig.client("worker", wrapper=pinned(cores), keeper=1, writers=1, writes_per_second=1200, sleepers=2,
                                 spinning_readers=100)
            process.await_event("ready")
            return process

        first, second, third = start(), start(), start()
        first.watch_sleepers()
        time.sleep(STALL)
        second.order("stall", 50, STALL)
        time.sleep(STALL + 0.5)
        third.pause()
        time.sleep(STALL)
        third.kill()
        time.sleep(STALL)
        first.log_sleepers()


def slow_motion(stage):
    """The only housekeepers, with writers and readers, go an instruction at a time and are killed on the way."""
    with domain(stage, witness_works=False, fanout=stage.dice.choice([2, 4])) as rig:
        stage.alive("watch")[0].kill()
        rig.client("worker", rare_readers=24, writers=1, writes_per_second=2000, waiters=1, drains=1).await_event("ready")

        def start():
            worker, = rig.workers(1, stepped=1, busy_readers=1, guarded_readers=1, flooders=0, visitors=0, sleepers=0,
                                  interrupts_per_second=20)
            return worker, stage.start_stepper(worker)

        stepped = [start()]
        for round_ in range(24):
            time.sleep(stage.dice.uniform(0.4, 1))
            stepped.append(start())
            if round_ != 12:  # from here on there are two, which adopt the dead together
                worker, stepper = stepped.pop(0)
                worker.kill()
                stepper.reap()
        time.sleep(0.5)
        for worker, stepper in stepped:
            worker.kill()
            stepper.reap()


def sudden_deaths(stage):
    """Hundreds of writers are killed, each at a random instruction. Half-way, slow readers come and adoption slows too."""
    with domain(stage, max_processors=1024) as rig:
        stage.alive("watch")[0].kill()
        keeper, = rig.workers(1, writes_per_second=4000)
        executioners = [rig.client("worker", executioners=1) for _ in range(4)]
        time.sleep(8)
        rig.client("worker", slow_readers=4)
        stepped = [rig.client("worker", keeper=1, stepped=1) for _ in range(2)]
        for worker in stepped:
            worker.await_event("ready")
        steppers = [stage.start_stepper(worker) for worker in stepped]
        keeper.kill()
        time.sleep(6)
        stage.quit(executioners)
        for worker, stepper in zip(stepped, steppers):
            worker.kill()
            stepper.reap()


def containers(stage):
    """Workers that cannot see each other's process ids, or see the wrong /proc, stall, stop and die."""
    with domain(stage) as rig:
        workers = [*rig.workers(1), *(rig.workers(1, wrapper=CONTAINER + extra)[0] for extra in ([], ["--mount-proc"]))]
        for worker in workers[1:]:
            stage.log("contained", id=worker.id, pid=family(worker.child.pid)[1])
        time.sleep(1)
        for worker in workers:
            worker.order("stall", 1, STALL)
            time.sleep(STALL + 0.3)
        for worker in workers[1:]:
            worker.order("stall", 1, 60)
            time.sleep(0.2)
            worker.pause()
            time.sleep(STALL)
            worker.kill()
        time.sleep(STALL)


def hammer(stage):
    """One slot, replaced and freed as fast as can be, under readers that go idle and come back as fast as can be."""
    with domain(stage, witness_works=False) as rig:
        def start():
            return rig.client("worker", keeper=1, hot_readers=2, hot_writers=1)

        workers = [start(), start()]
        for _ in range(60):
            for _ in range(4):
                time.sleep(0.03)
                victim = stage.dice.choice(workers)
                victim.pause()
                time.sleep(stage.dice.uniform(0, 0.01))
                victim.resume()
            workers.pop(0).kill()
            workers.append(start())


def unobserved(stage):
    """As `hammer`, with no `on_free`, which is the default and takes another path. One process goes in slow motion."""
    with domain(stage, witness_works=False) as rig:
        stage.quit(rig.workers(1, drains=1))  # runs the frees that are on record

        def start(**about):
            worker = rig.client("worker", keeper=1, unobserved=1, hot_readers=2, hot_writers=1, **about)
            worker.await_event("ready")
            return worker

        steady = start(rare_readers=4)
        for _ in range(16):
            worker = start(stepped=1)
            stepper = stage.start_stepper(worker)
            time.sleep(0.5)
            worker.kill()
            stepper.reap()
        stage.quit([steady])


def private_memory(stage):
    """The <rcu> and C interfaces, each over a process's own memory."""
    stage.log("settings", block_bytes=0, retired_limit=0)
    # With the bystanders, the readers come and go around the 4,096th place.
    for interface, bystanders in (("rcu", 0), ("rcu", 4094), ("c", 0)):
        client = stage.start_client("gracetree-audit-private", role=interface, drains=1, bystanders=bystanders)
        client.await_event("ready")
        time.sleep(2)
        stage.quit([client])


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


def upgrade(stage):
    """An earlier release's processes are all killed, inside calls and handlers and with frees queued. This one goes on."""
    def earlier_life(rig):
        build, stage.build = stage.build, stage.earlier
        rig.client("witness").await_event("ready")
        workers = rig.workers(4, writes_per_second=10_000)
        time.sleep(0.5)
        workers[1].order("stick", stage.dice.randrange(2), 60)
        workers[0].order("stall", 1, 60)
        time.sleep(0.3)
        for process in stage.alive():
            process.pause()
        stage.kill_all()
        time.sleep(0.3)
        stage.build = build

    with domain(stage, prelude=earlier_life) as rig:
        rig.workers(2)
        time.sleep(2)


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
