#!/usr/bin/env python3
"""Fails the Nth call of a system call, once or lastingly, in an agent or in `rules load`.

The cluster has one coordinator, so no second copy can hide a loss. In each case it starts with empty domains,
restores its checkpoint, and takes loads and inserts that make it write new ones. An agent may exit under the
fault, but not crash. With the fault gone every accepted change must be there and frees must flow, both at once
and after another start from the disk alone. No file may get its name after its flush has failed.
"""
import argparse
import collections
import concurrent.futures
import contextlib
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ERRORS = {"openat": "EMFILE", "socket": "EMFILE", "accept4": "EMFILE", "eventfd2": "EMFILE", "pipe2": "EMFILE",
          "epoll_create1": "EMFILE", "timerfd_create": "EMFILE", "memfd_create": "EMFILE", "clone": "EAGAIN",
          "clone3": "EAGAIN", "fcntl": "ENOLCK", "flock": "ENOLCK", "madvise": "ENOMEM", "ftruncate": "ENOSPC",
          "fallocate": "ENOSPC", "linkat": "ENOSPC", "link": "ENOSPC",
          "mkdir": "ENOSPC", "write": "ENOSPC", "pwrite64": "ENOSPC", "poll": "ENOMEM",
          "writev": "ENOSPC", "connect": "ENETUNREACH", "bind": "EADDRINUSE", "sendmsg": "ENOBUFS",
          "sendto": "ENOBUFS", "recvfrom": "ENOMEM", "recvmsg": "ENOMEM",
          **dict.fromkeys(("read", "pread64", "fsync", "fdatasync", "sync_file_range", "rename", "renameat",
                           "renameat2", "unlink", "unlinkat", "getdents64", "newfstatat", "statx", "lseek",
                           "readlink"), "EIO")}
MEMBERS = ("coordinator0", "host0")
RULES = 6000
MOST_CALLS = 150  # of one name; later ones repeat the same steps


class Wrong(Exception):
    pass


def rule(address):
    return f"@{address}/32 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00"


def eventually(seconds, succeeds):
    deadline = time.monotonic() + seconds
    while not succeeds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def check_flushes(trace):
    """strace only refuses a call, but a kernel that reports a failed write may have dropped the pages."""
    unflushed = set()
    for line in trace.splitlines():
        if found := re.search(r"(?:sync\w*|pwrite64)\(\d+<(.*?)>.*INJECTED", line):
            unflushed.add(found[1])
        elif found := re.search(r'openat\(.*"(.*)".*O_TRUNC', line):
            unflushed.discard(found[1])
        elif (found := re.search(r'rename\("(.*)", "(.*)"\) = 0', line)) and found[1] in unflushed:
            raise Wrong(f"{Path(found[2]).name} got its name after its flush had failed")


class Cluster:
    def __init__(self, program, folder, port):
        self.program, self.folder, self.agents = program, Path(folder), {}
        self.file = self.folder / "site/cluster.toml"
        self.environment = {**os.environ, "GRACETREE_CLUSTER": str(self.file)}
        self.changes = 0
        self.tables = [frozenset()]  # what the table may hold: a change that failed may yet have been made
        self.must("init", self.file.parent, "--coordinators", "127.0.0.1", "--hosts", "127.0.0.1", "--port", port,
                  "--state", self.folder / "state")
        text = self.file.read_text()
        for key, value in (("log_limit_bytes", 4 << 20), ("checkpoint_bytes", 100_000), ("heap_bytes", 256 << 20),
                           ("early_checkpoint_bytes", 100_000), ("retired_limit_bytes", 32 << 20)):
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
        self.file.write_text(text)

    def command(self, *arguments, wrapper=()):
        try:
            return subprocess.run([*wrapper, self.program, *map(str, arguments)], env=self.environment, text=True,
                                  capture_output=True, timeout=90, check=False)
        except subprocess.TimeoutExpired:
            raise Wrong(f"{arguments[:2]} hung") from None

    def must(self, *arguments):
        result = self.command(*arguments)
        if result.returncode != 0:
            raise Wrong(f"{arguments[:2]} failed: {result.stderr.strip()}")
        return result.stdout

    def start(self, name, wrapper=()):
        with open(self.folder / f"{name}.log", "a") as log:
            self.agents[name] = subprocess.Popen([*wrapper, self.program, "agent", "--name", name], stdout=log,
                                                 stderr=log, env=self.environment, start_new_session=True)

    def start_stopped(self):
        for name in MEMBERS:
            code = self.agents[name].poll() if name in self.agents else 0
            if code is not None and code < 0:
                raise Wrong(f"{name} crashed with {signal.Signals(-code).name}")
            if code is not None:
                self.start(name)

    def end_fault(self, name):
        with contextlib.suppress(FileNotFoundError):
            status = Path(f"/proc/{self.agents[name].pid}/status")
            while tracer := int(re.search(r"TracerPid:\s*(\d+)", status.read_text())[1]):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(tracer, signal.SIGTERM)
                if self.agents[name].poll() is not None:
                    break
                time.sleep(0.05)

    def change(self, load, timeout, wrapper=()):
        """Loads a new table, or inserts a rule. True if it is in force."""
        self.changes += 1
        first = f"10.{self.changes % 256}"
        if load:
            addresses = [f"{first}.{i // 256}.{i % 256}" for i in range(RULES)]
            (self.folder / "load.rules").write_text("".join(rule(address) + "\n" for address in addresses))
            arguments, changed = ("load", self.folder / "load.rules"), [frozenset(addresses)]
        else:
            arguments = ("insert", 100_000 + self.changes, rule(f"{first}.255.255"))
            changed = [table | {f"{first}.255.255"} for table in self.tables]
        result = self.command("rules", *arguments, "--wait", "--timeout", timeout, wrapper=wrapper)
        if result.returncode < 0:
            raise Wrong(f"rules {arguments[0]} crashed with {signal.Signals(-result.returncode).name}")
        self.tables = changed if result.returncode == 0 else self.tables + changed
        return result.returncode == 0

    def verify(self, when):
        """As a service manager would, it starts an agent again that the fault ended late."""
        if not eventually(40, lambda: self.start_stopped() or self.change(False, 5)):
            raise Wrong(f"{when}, no change comes into force")
        table = frozenset(re.findall(r"(10\.\d+\.\d+\.\d+)/32", self.must("rules", "list")))
        if table not in self.tables:
            raise Wrong(f"{when}, the table of {len(table)} rules is not the one that was accepted")
        self.tables = [table]

    def stop(self):
        """Leaves only the disk."""
        for name in reversed(MEMBERS):
            if name in self.agents:
                self.agents[name].terminate()
                try:
                    self.agents[name].wait(30)
                except subprocess.TimeoutExpired:
                    raise Wrong(f"{name} does not stop") from None
        self.agents = {}
        self.must("down")

    def erase(self):
        for agent in self.agents.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(agent.pid, signal.SIGKILL)
            agent.wait()
        self.command("down", "--erase")

    def play(self, victim, options):
        """Returns the trace."""
        trace = self.folder / "trace"
        strace = ["strace", "-f", "-qq", "-y", "-b", "execve", "-I", "2", "-o", str(trace), "-e", "signal=none",
                  "-e", "trace=" + ",".join(ERRORS), *options]
        for name in MEMBERS:
            self.start(name, [*strace, "-D"] if name == victim else ())
        if victim == "loader":
            self.verify("before the fault")
        if eventually(3, lambda: self.change(False, 3)):
            all(self.change(load, 4, strace if victim == "loader" and load else ()) for load in (True, True, False))
        if victim in MEMBERS:
            time.sleep(0.6)  # checkpoints follow their records
            self.end_fault(victim)
        self.verify("with the fault gone")
        self.stop()
        self.verify("after another start")
        self.stop()
        calls = trace.read_text(errors="replace")
        check_flushes(calls)
        return calls


@contextlib.contextmanager
def aged_cluster(program, port):
    """Its log has been trimmed, so it needs a checkpoint."""
    with tempfile.TemporaryDirectory(prefix="gracetree-failing-") as folder:
        cluster = Cluster(program, folder, port)
        try:
            cluster.verify("when new")
            for _ in range(12):
                cluster.change(True, 20)
            cluster.stop()
            yield cluster
        except Wrong as wrong:
            logs = [line for name in MEMBERS for line in (Path(folder) / f"{name}.log").read_text().splitlines()[-4:]]
            raise Wrong("\n    ".join([str(wrong), *logs])) from None
        finally:
            cluster.erase()


def faults(program, port):
    """Every injection to try, by the name of its call. strace counts each thread's calls apart."""
    found = collections.defaultdict(list)
    with aged_cluster(program, port) as cluster:
        for victim in (*MEMBERS, "loader"):
            most = collections.Counter()
            calls = collections.Counter(re.findall(r"(?m)^(\d+) +(\w+)\(", cluster.play(victim, [])))
            for (_, name), count in calls.items():
                most[name] = max(most[name], count)
            for name, count in sorted(most.items()):
                found[name] += [(victim, f"inject={name}:error={ERRORS[name]}:when={number}{lasting}")
                                for number in range(1, min(count, MOST_CALLS) + 1) for lasting in ("", "+")]
    return found


def play_all(program, port, cases):
    """Returns how many faults were reached, and how many cases went wrong."""
    reached = wrong = 0
    while cases:
        case = None
        try:
            with aged_cluster(program, port) as cluster:
                while cases:
                    case = cases.pop()
                    reached += "(INJECTED)" in cluster.play(case[0], ["-e", case[1]])
        except Wrong as error:
            print(*(case or ("with no fault",)), error, flush=True)
            wrong += 1
            if case is None:
                break
    return reached, wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath, help="the gracetree command")
    parser.add_argument("--sample", type=int, help="try only this many faults, taking the calls' names in turn")
    parser.add_argument("--only", default="", help="try only the faults that this regular expression finds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--port", type=int, default=14600, help="the first of ten for each job")
    arguments = parser.parse_args()
    choices = random.Random(arguments.seed)
    ranked = [(rank + choices.random(), case) for cases in faults(arguments.program, arguments.port).values()
              for rank, case in enumerate(case for case in choices.sample(cases, len(cases))
                                          if re.search(arguments.only, " ".join(case)))]
    cases = [case for _, case in sorted(ranked)][:arguments.sample]
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(
            lambda job: play_all(arguments.program, arguments.port + 10 * job, cases[job::arguments.jobs]),
            range(arguments.jobs)))
    reached, wrong = map(sum, zip(*results))
    print(f"{len(cases)} faults of {len(ranked)}, {reached} reached and survived, {wrong} wrong")
    return 1 if wrong or reached < len(cases) / 2 else 0


if __name__ == "__main__":
    sys.exit(main())
