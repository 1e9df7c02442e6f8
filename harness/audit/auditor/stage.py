"""Starts, pauses and kills processes, and logs each step for the judge."""
import contextlib
import json
import random
import signal
import subprocess
import threading
import time
from pathlib import Path

from .faults import family, poll, send
from .record import read_events

# A wrapper that gives a client a process namespace of its own.
CONTAINER = ["unshare", "--map-current-user", "--pid", "--fork"]


class Stuck(Exception):
    """The system did not do something that the rest of the run depends on."""


def pinned(cores):
    """A wrapper that keeps a client on some cores."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def wait_for(condition, what, seconds=30):
    if result := poll(condition, seconds, step=0.02):
        return result
    raise Stuck(f"waited {seconds} s for {what}")


def insist(action, what, seconds):
    """Repeats commands that may time out."""
    def done():
        with contextlib.suppress(Stuck):
            action()
            return True
        return False

    wait_for(done, what, seconds)


def thread_status(pid, thread):
    lines = Path(f"/proc/{pid}/task/{thread}/status").read_text().splitlines()
    return {key: value.strip() for key, value in (line.split(":", 1) for line in lines)}


class Process:
    def __init__(self, stage, number, command, about):
        self.stage, self.id, self.about = stage, number, about
        started = time.monotonic_ns()
        with open(stage.folder / f"{number}.log", "w") as output:
            self.child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=output, bufsize=0)
        stage.log("start", time=started, id=number, pid=self.child.pid, **about)
        self.ended = self.paused = False
        self._switches = {}

    def events(self, label):
        path = self.stage.folder / f"{self.id}.events"
        return read_events(path, self.id)[0].get(label, []) if path.exists() else []

    def output(self):
        return (self.stage.folder / f"{self.id}.log").read_text(errors="replace")

    def await_event(self, label, count=1, seconds=30):
        def arrived():
            ended = self.child.poll() is not None
            found = self.events(label)
            if ended and len(found) < count:
                raise Stuck(f"p{self.id} ended with status {self.child.returncode} before '{label}'")
            return len(found) >= count and found

        return wait_for(arrived, f"'{label}' from p{self.id}", seconds)

    def order(self, verb, thread=0, seconds=0.0):
        with contextlib.suppress(BrokenPipeError):  # the judge reports the exit
            self.child.stdin.write(f"{verb} {thread} {round(seconds * 1000)}\n".encode())

    def pause(self):
        self.stage.log("pause", id=self.id)
        self.paused = True
        send(family(self.child.pid), signal.SIGSTOP)

    def resume(self):
        send(family(self.child.pid), signal.SIGCONT)
        self.paused = False
        self.stage.log("resume", id=self.id)

    def kill(self):
        if self.child.poll() is None:
            victims = family(self.child.pid)
            self.stage.log("kill", id=self.id)
            send(victims, signal.SIGKILL)
        self.reap()

    def quit(self):
        self.stage.log("quit", id=self.id)
        self.child.stdin.close()
        if self.about.get("command"):
            self.child.terminate()

    def reap(self, seconds=40):
        try:
            self.stage.log("exit", id=self.id, status=self.child.wait(seconds))
        except subprocess.TimeoutExpired:
            raise Stuck(f"p{self.id} did not end within {seconds} s") from None
        self.child.stdin.close()
        self.ended = True

    def _count_switches(self, thread):
        status = thread_status(self.child.pid, thread)
        return int(status["voluntary_ctxt_switches"]) + int(status["nonvoluntary_ctxt_switches"])

    def cpu_ns(self):
        return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{self.child.pid}/task").glob("*/schedstat"))

    def watch_sleepers(self):
        """Takes each sleeper's count of context switches, once it is blocked for good."""
        sleepers = self.await_event("sleeper", self.about["sleepers"])
        for sleeper in sleepers:
            blocked = Path(f"/proc/{self.child.pid}/task/{sleeper.a}/wchan")
            wait_for(lambda: "futex" in blocked.read_text(), f"p{self.id}/t{sleeper.thread} to sleep")
        self._switches = {sleeper: self._count_switches(sleeper.a) for sleeper in sleepers}

    def log_sleepers(self):
        for sleeper, before in self._switches.items():
            self.stage.log("switches", id=self.id, thread=sleeper.thread, before=before,
                           after=self._count_switches(sleeper.a))
        self._switches = {}


class Stage:
    """Owns one run's folder and processes. Leaving it kills whichever are still there."""

    def __init__(self, build, folder, seed, plant="", first_id=1, earlier=None):
        self.build, self.folder, self.seed, self.plant = build, folder, seed, plant
        self.earlier = earlier  # the build directory of an earlier release
        self.dice = random.Random(seed)
        self.processes = []
        self._first_id = first_id
        self._lock = threading.RLock()  # some runs deal faults from several threads
        self._log = open(folder / "log.jsonl", "a", buffering=1)
        self.log("begin")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_all()
        self.log("end")
        self._log.close()

    def kill_all(self):
        for process in self.alive():
            process.kill()

    def log(self, what, **fields):
        with self._lock:
            self._log.write(json.dumps({"what": what, "time": time.monotonic_ns(), **fields}) + "\n")

    def alive(self, role=None):
        return [process for process in self.processes if not process.ended and role in (None, process.about["role"])]

    def _start(self, command, about):
        with self._lock:
            number = self._first_id + len(self.processes)
            self.processes.append(Process(self, number, command(number), about))
            return self.processes[-1]

    def start_client(self, program, wrapper=(), **about):
        arguments = {**about, "record": self.folder, "seed": self.seed, "plant": self.plant}
        words = [f"{key}={value}" for key, value in arguments.items()]
        return self._start(lambda number: [*wrapper, self.build / program, f"id={number}", *words], about)

    def start_stepper(self, process):
        """Runs a client in slow motion until it ends. It must have been started with `stepped`."""
        return self._start(lambda number: [self.build / "gracetree-audit-stepper", str(process.child.pid), str(self.seed + number)],
                           dict(role="stepper"))

    def start_program(self, *words, **about):
        return self._start(lambda _: list(map(str, words)), about)

    def start_command(self, *arguments, **about):
        return self.start_program(self.build / "gracetree", *arguments, **about, command=True)

    def command(self, *arguments, seconds=60, wrapper=()):
        try:
            return subprocess.run([*wrapper, self.build / "gracetree", *map(str, arguments)], capture_output=True, text=True,
                                  timeout=seconds, check=False)
        except subprocess.TimeoutExpired:
            raise Stuck(f"gracetree {' '.join(map(str, arguments))} took over {seconds} s") from None

    def quit(self, processes):
        for process in processes:
            process.quit()
        for process in processes:
            process.reap()
