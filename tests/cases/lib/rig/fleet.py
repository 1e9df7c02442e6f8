"""A cluster that takes RATE changes a second, 50,000 by default, while an operator works on it."""
import os
import subprocess
import time

from rig.core import FILE, LIB, build, finish, gt, until
from rig.members import COORDINATORS, agent, joined, line, spawn, state, status, stop


def expect(condition, complaint):
    if not condition:
        finish(1, "BUG: " + complaint)


def expect_refusal(cause, *words):
    done = gt(*words, ok=False)
    expect(done.returncode != 0 and cause in done.stderr, f"`{' '.join(map(str, words))}` was not refused with '{cause}'")


class Fleet:
    def __init__(self, *hosts):
        """Starts the cluster file's coordinators and these hosts. The first of them writes."""
        program = build(f"{LIB}/steady.cpp")
        self.first = hosts[0]
        self.agents = {}
        for name in (*COORDINATORS, *hosts):
            self.start(name)
        joined(*hosts, seconds=60)
        self.await_coordinators()
        policy = gt("rules", "generate", "--count", os.environ.get("RULES", 1000), "--actions", show=False).stdout
        gt("rules", "load", "-", "--wait", "--host", self.first, stdin=policy)
        rate = os.environ.get("RATE", 50000)
        self.writer = spawn("writer", program, self.first, rate, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.applied = 0
        time.sleep(float(os.environ.get("CALM_S", 1)))
        self.note("before")

    def start(self, name, file=FILE):
        self.agents[name] = agent(name, file=file)

    def await_coordinators(self):
        until(lambda: all(state(name) in ("root", "standby") for name in COORDINATORS), 60, "the coordinators serve")

    def kill_root(self):
        name = until(lambda: (status(self.first).get("root") or {}).get("name"), 30, "a root")
        stop(self.agents[name])
        return name

    def note(self, step):
        print(file=self.writer.stdin, flush=True)
        applied, failed, *times = map(float, line(self.writer, 30).split())
        print(f"{step}: {applied:.0f} changes; p50, p99 and worst " + ", ".join(f"{each:.1f}" for each in times) + " ms", flush=True)
        self.applied += int(applied)
        expect(failed == 0, f"{step}: {failed:.0f} changes failed: {open('writer.log').read().strip()}")

    def finish(self, *hosts):
        """Returns a case's verdict: whether these hosts end with one table, and no change failed."""
        gt("rules", "replace", 1, "--action", 1, "--wait", "--timeout", 60, "--host", self.first)
        self.note("at the end")
        stop(self.writer)

        def agree():
            return len({gt("rules", "list", "--host", host, show=False).stdout for host in hosts}) == 1

        expect(until(agree, 30), "the hosts' tables differ")
        return self.applied > 0, f"{len(hosts)} hosts agree after {self.applied} changes, and none was refused"
