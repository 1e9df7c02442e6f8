"""A cluster from `gracetree init`, each member the shipped agent in a network namespace of its own, and the faults that it meets."""
import contextlib
import json
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from typing import Any

from . import traffic
from .faults import run
from .machine import ClusterFile, Machine, segments_of
from .network import Switch
from .stage import Process, Stage, Stuck, insist, wait_for

PATIENCE = 120  # seconds for a step, since these runs judge answers and no deadline
SERVER_PORT = 7420
Call = dict[str, Any]


class Terminal:
    """Where commands are typed. It records what each was sent and what it answered."""

    def __init__(self, stage: Stage, name: str, wrapper: list[str], *options: object):
        self.stage, self.name, self.options = stage, name, options
        self.wrapper = wrapper
        self.is_on = True
        self._running: set[subprocess.Popen[bytes]] = set()
        self._lock = threading.Lock()

    def switch_off(self) -> None:
        with self._lock:
            self.is_on = False
            for child in self._running:
                child.kill()
                child.wait()

    def call(self, *words: object, lines: Iterable[str] = (), **about: Any) -> Call:
        """`lines` are written to the command as they come."""
        command = list(map(str, [*self.wrapper, self.stage.build / "gracetree", *words, *self.options]))
        call = dict(about, words=list(map(str, words)), host=self.name, begin=time.monotonic_ns(), status=None, output=[], errors="")
        wall = time.time_ns() // 10**6
        with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
            with self._lock:
                if not self.is_on:
                    return call
                child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, stderr=errors)
                self._running.add(child)
            assert child.stdin
            try:
                with contextlib.suppress(BrokenPipeError), child.stdin:
                    for line in lines:
                        child.stdin.write(f"{line}\n".encode())
                        child.stdin.flush()
                child.wait(PATIENCE)
            except subprocess.TimeoutExpired:
                call["hung"] = True
            finally:
                with self._lock:
                    child.kill()
                    self._running.remove(child)
            output.seek(0)
            errors.seek(0)
            call.update(status=child.wait(), output=output.read().split("\n")[:-1], errors=errors.read(),
                        wall=(wall, time.time_ns() // 10**6))
        self.stage.log("call", **call)
        return call


class Member(Machine):
    def __init__(self, site: "Site", cluster: ClusterFile, name: str):
        self.index = len(site.members)
        self.address = site.switch.address(self.index)
        self.terminal = Terminal(site.stage, name, site.switch.inside(self.index), "--cluster", cluster.path, "--host", name)
        super().__init__(site.stage, cluster, name, program="gracetree-audit-forwarder")
        self.kernel = self.terminal.wrapper
        self.load = dict(domain=cluster.members[name]["domain"], tables=",".join(traffic.TABLES))
        self.boots = 0
        self.server: Process | None = None

    def start_command(self, *words: object, **about: Any) -> Process:
        return self.stage.start_program(*self.kernel, self.stage.build / "gracetree", *words, "--cluster", self.cluster.path,
                                        member=self.name, command=True, **about)

    def start_agent(self, wrapper: Iterable[str] = (), **about: Any) -> Process:
        self.agent = self.start_command("agent", "--name", self.name, role="agent")
        return self.agent

    def start_worker(self) -> None:
        """It starts before the host has joined, and so tries the door."""
        wait_for(lambda: segments_of(self.cluster.members[self.name]) and self.state() != "down", f"{self.name}'s agent", PATIENCE)
        self.worker = self._client("forwarder", boot=self.boots, **self.load)

    def start_server(self) -> None:
        self.server = self.start_command("serve", "--listen", f"{self.address}:{SERVER_PORT}", "--host", self.name, role="server")

    def processes(self) -> list[Process]:
        return [process for process in (self.agent, self.worker, self.server) if process and not process.ended]

    def start(self) -> None:
        self.boots += 1
        self.stage.log("boot", member=self.name, boot=self.boots)
        self.start_agent()

    def power_off(self) -> None:
        self.stage.log("power-off", members=[self.name], boot=self.boots)
        self.terminal.switch_off()
        super().power_off()

    def _local(self) -> dict[str, Any]:
        output = self.stage.command("status", "--json", *self.terminal.options, wrapper=self.kernel).stdout
        return (json.loads(output or "{}").get("cluster") or {}).get("local", {"state": "down"})

    def state(self) -> str:
        return self._local()["state"]

    def incarnation(self, seconds: int = 30) -> int:
        return wait_for(lambda: (local := self._local())["state"] == "joined" and local["incarnation"], f"{self.name} to join", seconds)


class Site:
    def __init__(self, stage: Stage, cleanup: contextlib.ExitStack, coordinators: int, hosts: int, settings: dict[str, object]):
        self.stage = stage
        self.switch = Switch(coordinators + hosts + 3)  # three for hosts that are added
        cleanup.callback(self.switch.destroy)
        self.path = self.switch.init_cluster(stage.build / "gracetree", stage.folder / "site", coordinators, hosts, settings,
                                             "--state", stage.folder / "disks")
        (stage.folder / "packets").write_text("".join(f"{packet}\n" for packet in traffic.packets(stage.dice)))
        self.office = Terminal(stage, "office", self.switch.on_switch, "--cluster", self.path)  # has ca.key, and is no member
        run(stage.build / "gracetree", "certificates", "client", "controller", "--admin", "--out", stage.folder / "controller",
            "--cluster", self.path)
        self.members: list[Member] = []
        cleanup.callback(self._dismantle)
        cluster = ClusterFile(self.path)
        for name in cluster.members:
            self.members.append(Member(self, cluster, name))
        self.coordinators, self.hosts = self.members[:coordinators], self.members[coordinators:]

    def _dismantle(self) -> None:
        for member in self.members:
            member.power_off()

    def start(self, members: list[Member]) -> None:
        for member in members:
            member.start()
        self.finish_booting(members)

    def finish_booting(self, members: list[Member]) -> None:
        """Starts the forwarders and servers of members whose agents have just started, and fences their earlier lives."""
        for member in members:
            if member.is_host:
                member.start_worker()
                member.start_server()
            member.terminal.is_on = True
        for member in members:
            if member.is_host:
                member.fence_the_dead(PATIENCE)
            else:
                member.await_service(PATIENCE)

    def remote(self, servers: list[Member]) -> Terminal:
        addresses = ",".join(f"{host.address}:{SERVER_PORT}" for host in servers)
        return Terminal(self.stage, "remote", self.switch.on_switch, "--server", addresses, "--credentials", self.stage.folder / "controller")

    def root(self) -> Member:
        return wait_for(lambda: next((member for member in self.coordinators if member.state() == "root"), None), "a root", PATIENCE)

    @contextlib.contextmanager
    def cut(self, members: list[Member]) -> Iterator[None]:
        names, indexes = [member.name for member in members], [member.index for member in members]
        self.stage.log("cut", members=names)
        self.switch.plug(indexes, 1)
        yield
        self.switch.plug(indexes, 0)
        self.stage.log("heal", members=names)

    def administer(self, *words: object, terminal: Terminal | None = None) -> None:
        def attempt() -> None:
            if (terminal or self.office).call(*words)["status"] != 0:
                time.sleep(0.5)
                raise Stuck

        insist(attempt, f"gracetree {' '.join(map(str, words))}", PATIENCE)

    def add_host(self) -> Member:
        name = f"host{len(self.members) - len(self.coordinators)}"
        self.administer("host", "add", name, "--address", self.switch.address(len(self.members)), "--out", self.stage.folder / name)
        host = Member(self, ClusterFile(self.stage.folder / name / "cluster.toml"), name)
        self.members.append(host)
        self.start([host])
        self.hosts = [*self.hosts, host]
        return host

    def remove_host(self, host: Member) -> None:
        """First tries that while the host still has readers."""
        self.office.call("host", "remove", host.name, must="fail")
        self.hosts = [other for other in self.hosts if other is not host]
        host.power_off()
        self.administer("host", "fence", host.name, terminal=self.hosts[0].terminal)
        self.administer("host", "remove", host.name)
