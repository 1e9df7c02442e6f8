"""One member of a cluster as a machine: its agent, its worker, its disk and its segment."""
import json
import os
import shutil
import tomllib
from pathlib import Path

from .record import text
from .stage import Stuck, insist, wait_for

CLUSTER_CLIENT, RULES_CLIENT = "gracetree-audit-cluster", "gracetree-audit-rules"
WORKER = dict(readers=3, sleepers=2, writes_per_second=400)


def segments_of(member):
    return list(Path("/dev/shm").glob(f"gracetree.{member['domain']}"))


class ClusterFile:
    def __init__(self, path):
        self.path = path
        self.keys = tomllib.loads(path.read_text())
        self.members = {member["name"]: member for member in self.keys["coordinator"] + self.keys["host"]}

    def disk_of(self, name):
        return self.path.parent / self.keys.get("state_directory", "state") / name

    def log_settings(self, stage):
        stage.log("settings", members=list(self.members), retired_limit=self.keys.get("retired_limit_bytes", 10**9),
                  log_limit=self.keys.get("log_limit_bytes", 768 << 20))


class Machine:
    def __init__(self, stage, cluster, name, wrapper=(), program=CLUSTER_CLIENT, **load):
        self.stage, self.cluster, self.name, self.wrapper = stage, cluster, name, wrapper
        self.kernel = ()  # a wrapper that shows its processes and commands another boot
        self.program = program
        self.is_host = name.startswith("host")
        self.disk = cluster.disk_of(name)
        self.padding_mb = 0  # of each snapshot
        self.load = WORKER | load
        self.agent = self.worker = None

    def _client(self, role, wrapper=(), **about):
        return self.stage.start_client(self.program, [*self.kernel, *self.wrapper, *wrapper], role=role, member=self.name,
                                       cluster=str(self.cluster.path), **about)

    def start_agent(self, wrapper=(), **about):
        self.agent = self._client("agent", wrapper=wrapper, padding_mb=self.padding_mb, **about)
        return self.agent

    def start_knocker(self):
        self.agent.await_event("ready")
        return self._client("knocker")

    def start_writer(self, role="worker", **about):
        """A worker beside the usual one, with no readers."""
        return self._client(role, **self.load | dict(readers=0, sleepers=0) | about)

    def start_worker(self):
        # The agent goes first, so that both record the same replica.
        self.agent.await_event("ready")
        self.worker = self._client("worker", **self.load)

    def start(self):
        self.start_agent()
        if self.is_host:
            self.start_worker()

    def processes(self):
        return [process for process in (self.agent, self.worker) if process and not process.ended]

    def state(self):
        states = self.agent.events("state")
        return text(states[-1].a) if states and not self.agent.ended else "down"

    def await_service(self, seconds=60):
        if self.is_host:
            self.worker.await_event("ready", seconds=seconds)
        else:
            wait_for(lambda: self.state() in ("standby", "root"), f"{self.name} to serve", seconds)

    def lose_memory(self):
        """Takes the segment's name away, even from under a reader, which `gracetree segments` would refuse."""
        for segment in segments_of(self.cluster.members[self.name]):
            segment.unlink()

    def power_off(self):
        for process in self.processes():
            process.kill()
        self.lose_memory()

    def note(self, what):
        self.stage.log(what, members=[self.name])

    def wipe(self):
        if self.disk.exists():  # a replacement machine has none
            shutil.rmtree(self.disk)

    def has_backup(self):
        return self.disk.with_suffix(".old").exists()

    def back_up(self):
        shutil.rmtree(self.disk.with_suffix(".old"), ignore_errors=True)
        shutil.copytree(self.disk, self.disk.with_suffix(".old"), ignore=shutil.ignore_patterns("*.sock"))
        for path in [self.disk.parent, *self.disk.with_suffix(".old").rglob("*")]:  # so that it survives a power loss
            handle = os.open(path, os.O_RDONLY)
            os.fsync(handle)
            os.close(handle)

    def roll_back(self):
        self.wipe()
        self.disk.with_suffix(".old").rename(self.disk)

    def command(self, *arguments):
        result = self.stage.command(*arguments, "--cluster", self.cluster.path, wrapper=self.kernel)
        if result.returncode != 0:
            raise Stuck(f"gracetree {' '.join(arguments)} failed: {result.stderr.strip() or result.stdout.strip()}")
        return result.stdout

    def status(self):
        status = json.loads(self.command("status", "--json", "--host", self.name))["cluster"]
        if not status["root"]:
            raise Stuck(f"no root answers {self.name}")
        return status

    def incarnation(self, seconds=30):
        return self.agent.await_event("joined", seconds=seconds)[-1].a

    def incarnations(self, name=None):
        """Those of a host, by default this one, that the root waits for."""
        return [host["incarnation"] for host in self.status()["hosts"] if host["name"] == (name or self.name)]

    def _has_predecessor(self):
        return len(self.incarnations()) > 1

    def fence_predecessor(self):
        """Fences this host's earlier incarnation, which the caller has seen die, unless the host proves it gone."""
        self.note("fence")
        if self._has_predecessor():
            try:
                self.command("host", "fence", self.name)
            except Stuck:
                if self._has_predecessor():
                    raise

    def fence_the_dead(self, seconds):
        """By incarnation, so that the fence is true however late it lands."""
        living = self.incarnation(seconds)

        def fence():
            for incarnation in set(self.incarnations()) - {living}:
                self.note("fence")
                self.command("host", "fence", self.name, "--incarnation", f"{incarnation:x}", "--host", self.name)

        insist(fence, f"the fence of {self.name}", seconds)
