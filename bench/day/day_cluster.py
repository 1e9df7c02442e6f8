"""A cluster of real agents on this machine, each in a network of its own, with its readers and writers."""
import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from day_distance import distances

RECORDS = Path("/dev/shm/day")
PATIENCE_S = 120
MOST_PACKETS = 1 << 22
BURST_RULES = 25_000


class Failure(Exception):
    """The cluster did not do what the day needs to go on."""


def run(*words: object, stdin: str | None = None) -> str:
    done = subprocess.run([str(word) for word in words], input=stdin, capture_output=True, text=True)
    if done.returncode != 0:
        raise Failure(f"`{' '.join(map(str, words))[:200]}` failed: {(done.stdout + done.stderr).strip()[-1500:]}")
    return done.stdout


def until(what: str, test: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not test():
        if time.monotonic() > deadline:
            raise Failure(f"after {PATIENCE_S} s, it is still not so that {what}")
        time.sleep(0.05)


def index_of(host: str) -> int:
    return int(host.removeprefix("host"))


def depth(parents: dict[str, str | None], host: str | None) -> int:
    return 0 if host is None else 1 + depth(parents, parents[host])


def choose_writers(parents: dict[str, str | None], count: int) -> list[str]:
    """Leaves, under as many different relays as there are."""
    leaves = [host for host in parents if host not in parents.values()]
    return sorted(leaves, key=lambda leaf: [each for each in parents if parents[each] == parents[leaf]].index(leaf))[:count]


def name_sites(file: Path, sites: dict[str, str]) -> None:
    """Adds those hosts' sites to a cluster file."""
    text = file.read_text()
    for host, site in sites.items():
        text = text.replace(f'name = "{host}"\n', f'name = "{host}"\nsite = "{site}"\n')
    file.write_text(text)


def use_release(prefix: Path) -> None:
    """Makes it the one that commands and the compiler find."""
    packages = next((found.parent for found in prefix.rglob("gracetree-classifier.pc")), None)
    if packages is None:
        raise Failure(f"{prefix} is not an installed release")
    libraries = ":".join(filter(None, (str(packages.parent), os.environ.get("LD_LIBRARY_PATH"))))
    os.environ.update(PATH=f"{prefix}/bin:{os.environ['PATH']}", PKG_CONFIG_PATH=str(packages), LD_LIBRARY_PATH=libraries)


def build_client(program: Path) -> Path:
    flags, libraries = (run("pkg-config", which, "gracetree-classifier").split() for which in ("--cflags", "--libs"))
    with tempfile.TemporaryDirectory() as objects, ThreadPoolExecutor() as pool:
        list(pool.map(lambda source: run("c++", "-std=c++20", "-O2", "-c", source, "-o", f"{objects}/{source.stem}.o", *flags),
                      Path(__file__).resolve().parent.glob("*.cpp")))
        run("c++", *Path(objects).iterdir(), "-o", program, *libraries)
    return program.absolute()


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--rate", type=int, default=50_000, help="changes a second, of all the writers; four cores carry about 10,000")
    add("--writers", type=int, default=3, help="hosts that write")
    add("--tables", type=int, default=4, help="tables that they change")
    add("--rules", type=int, default=25_000, help="in each table")
    add("--rule-bytes", type=int, default=256, help="each rule's block")
    add("--calm-s", type=float, default=10, help="how long the event `calm` lasts")
    add("--fault-s", type=float, default=2.5, help="how long a fault lasts")
    add("--load", type=int, default=200_000, help="rules in a load")
    add("--pause-us", type=int, default=0, help="a reader's rest between bursts; 0 is 200, or 1,000 past 20 hosts")
    add("--writer-rest-us", type=int, default=1, help="a writer's shortest sleep, which counts in the times")
    add("--seed", type=int, default=1, help="of the rules and the arrivals")
    add("--steps", action="store_true", help="also give each step of a change, for the events `calm` and `profile`")


class Cluster:
    _started: list[subprocess.Popen[str]] = []

    @classmethod
    def end_all(cls) -> None:
        for process in cls._started:
            process.kill()
        for process in cls._started:
            process.wait()

    def __init__(self, options: argparse.Namespace, client: Path) -> None:
        self.options = options
        self.client = [str(client)]
        self.shape = [str(RECORDS), str(options.tables), str(options.rules)]
        self.coordinators = [f"coordinator{each}" for each in range(options.coordinators)]
        self.hosts = [f"host{each}" for each in range(options.hosts)]
        self.addresses: dict[str, str] = {}
        self.programs: dict[str, str] = defaultdict(lambda: "gracetree")
        self.files: dict[str, str] = defaultdict(lambda: "cluster.toml")
        self.agents: dict[str, subprocess.Popen[str]] = {}
        self.readers: dict[str, subprocess.Popen[str]] = {}
        self.writers: dict[str, subprocess.Popen[str]] = {}
        self.crowd: dict[str, subprocess.Popen[str]] = {}
        self.afterwards: list[Callable[[], None]] = []  # Work that would disturb the day.
        self.routing_tables = itertools.count(1000)
        self.digests: set[str] = set()
        self.flushes: list[tuple[int, int]] = []
        self.faults: list[tuple[str, int, int]] = []
        self._logs_read: dict[str, int] = {}

    @property
    def members(self) -> list[str]:
        return self.coordinators + self.hosts

    def set_up(self) -> None:
        RECORDS.mkdir()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name in self.members:
            self._make_network(name)
        if self.options.apart_ms:
            self._part(round(500 * self.options.apart_ms), self.coordinators, self.coordinators)
        self._write_file()
        if self.options.sites:
            self._spread_over_sites()
        for name in self.members:
            self.start(name)
        self.await_ready(*self.members)
        self._generate_rules()
        self._load_tables()
        for host in self.hosts:
            self.start_reader(host)
        self._await_clients(self.readers)
        if self.options.busy_readers:
            self.crowd["host0"] = self._start_client("crowd", "host0", "trace", self.options.busy_readers, self.options.service_cores)
            self._await_clients(self.crowd)

    def start_reader(self, host: str) -> None:
        pause = self.options.pause_us or (200 if len(self.hosts) <= 20 else 1000)
        self.readers[host] = self._start_client("read", host, "trace", pause)

    def busy_reads(self) -> tuple[int, int]:
        """The busy readers' answers so far, and how many were wrong."""
        crowd = self.crowd.get("host0")
        if crowd is None or crowd.stdin is None or crowd.stdout is None:
            return 0, 0
        print(file=crowd.stdin, flush=True)
        reads, wrong = map(int, crowd.stdout.readline().split())
        return reads, wrong

    def start_writers(self) -> None:
        # With sites, they are those of the simulator.
        chosen = self.hosts[:self.options.writers] if self.options.sites else choose_writers(self.parents(), self.options.writers)
        for host in chosen:
            self.start_writer(host, chosen)
        self._await_clients(self.writers)

    def start_writer(self, host: str, writers: list[str]) -> None:
        """Beside busy readers it has a core to spare, and spins, since 50,000 timers a second disturb a virtual machine."""
        self.writers[host] = self._start_client("write", host, self.options.rate / len(writers), writers.index(host), len(writers),
                                                self.options.seed, 0 if self.options.busy_readers else self.options.writer_rest_us)

    def finish(self) -> tuple[int, list[str]]:
        """Ends the clients. Returns the number of answers that were checked, and what was wrong."""
        for writer in self.writers.values():
            writer.terminate()
        wrong = [f"the writer on {host} did not finish" for host, writer in self.writers.items() if writer.wait() != 0]
        self.await_in_force()
        for reader in self.readers.values():
            reader.terminate()
        totals = {host: reader.communicate()[0].split() for host, reader in self.readers.items()}
        wrong += [f"the reader on {host} died" for host, said in totals.items() if len(said) != 3]
        totals = {host: said for host, said in totals.items() if len(said) == 3}
        wrong += [f"{host} gave {said[1]} wrong answers" for host, said in totals.items() if said[1] != "0"]
        self.digests = {said[2] for said in totals.values()}
        wrong += ["the hosts' tables differ"] if len(self.digests) > 1 else []
        wrong += [f"the agent of {name} died" for name, agent in self.agents.items() if agent.poll() is not None]
        reads, misread = self.busy_reads()
        wrong += [f"the busy readers gave {misread} wrong answers"] if misread else []
        return reads + sum(int(said[0]) for said in totals.values()), wrong

    def start(self, name: str) -> None:
        self.agents[name] = self._spawn(name, "nsenter", f"--net=/run/netns/{name}", self.programs[name], "agent",
                                        "--cluster", self.files[name], "--name", name)

    def plug_in_coordinator(self) -> str:
        """Gives a machine to one that has yet to be added, and returns its name."""
        name = f"coordinator{len(self.addresses) - len(self.hosts)}"
        self._make_network(name)
        self.coordinators.append(name)
        return name

    def processes(self, name: str) -> list[int]:
        """A member's agent, and its etcd."""
        pid = self.agents[name].pid
        found = [pid]
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                found += map(int, children.read_text().split())
        return found

    def signal(self, name: str, number: signal.Signals) -> None:
        for pid in self.processes(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def status(self, name: str) -> Any:
        words = [self.programs[name], "status", "--json", "--cluster", self.files[name], "--host", name]
        said = subprocess.run(words, capture_output=True, text=True).stdout
        return json.loads(said or "{}").get("cluster") or {}

    def statuses(self) -> dict[str, tuple[float, Any]]:
        """Each member's, with the time at which it came."""
        with ThreadPoolExecutor(4) as pool:
            return dict(zip(self.members, pool.map(lambda name: (self.status(name), time.monotonic())[::-1], self.members)))

    def overview(self) -> Any:
        """The root's view, through a host that writes."""
        seen: list[Any] = []

        def has_root() -> object:
            seen.append(self.status(self.observer()))
            return seen[-1].get("root") and seen[-1].get("hosts")

        until("the cluster has a root", has_root)
        return seen[-1]

    def new_reports(self) -> set[tuple[str, str]]:
        """The kind and the member of each report since the last call. A root's status also lists those of earlier events."""
        found = set()
        for name in self.coordinators:
            log = Path(name + ".log").read_text()
            found |= set(re.findall(r'\] ([a-z-]+) on "(\w+)"', log[self._logs_read.get(name, 0):]))
            self._logs_read[name] = len(log)
        return found

    def observer(self) -> str:
        return next(iter(self.writers or self.hosts))

    def root(self) -> str:
        return str(self.overview()["root"]["name"])

    def parents(self) -> dict[str, str | None]:
        seen = {host["name"]: host["parent"] for host in self.overview()["hosts"]}
        return {host: seen[host] if seen.get(host) in self.hosts else None for host in self.hosts}

    def await_ready(self, *names: str) -> None:
        def is_ready(name: str) -> bool:
            if self.agents[name].poll() is not None:
                raise Failure(f"{name} has stopped: {Path(name + '.log').read_text()[-500:]}")
            return (self.status(name).get("local") or {}).get("state") in ("joined", "root", "standby")

        for name in names:
            until(f"{name} serves", lambda: is_ready(name))

    def await_in_force(self) -> None:
        words = ["gracetree", "rules", "replace", "1", "--action", "1", "--table", "bulk", "--wait", "--host", self.observer()]
        until("a change comes into force", lambda: subprocess.run(words, capture_output=True).returncode == 0)

    def await_calm(self) -> None:
        def has_no_names() -> bool:
            seen = self.overview()
            return not seen["behind"] and not any(host["silent"] or host["slow"] for host in seen["hosts"])

        self.await_in_force()
        until("no host is named", has_no_names)

    @contextlib.contextmanager
    def faulty(self, *hosts: str) -> Iterator[None]:
        """The hosts are not healthy from now until they have caught up, and the root no longer names them."""
        began = time.monotonic_ns()
        yield
        self.await_ready(*hosts)
        self.await_calm()
        self.faults += [(host, began, time.monotonic_ns()) for host in hosts]

    @contextlib.contextmanager
    def cut_off(self, *names: str) -> Iterator[None]:
        """The router drops their packets both ways, and tells nobody."""
        def rules(verb: str) -> str:
            return "".join(f"rule {verb} {way} {self.addresses[name]} blackhole\n" for name in names for way in ("from", "to"))

        run("ip", "-batch", "-", stdin=rules("add"))
        yield
        run("ip", "-batch", "-", stdin=rules("del"))

    def _make_network(self, name: str) -> None:
        subnet = f"10.{9 + len(self.addresses) // 256}.{len(self.addresses) % 256}"
        router, self.addresses[name] = subnet + ".1", subnet + ".2"
        run("ip", "-batch", "-", stdin=f"netns add {name}\nlink add {name} type veth peer name uplink netns {name}\n"
                                       f"address add {router}/24 dev {name}\nlink set {name} up\n")
        run("ip", "-netns", name, "-batch", "-", stdin=f"link set lo up\naddress add {subnet}.2/24 dev uplink\n"
                                                       f"link set uplink up\nroute add default via {router}\n")

    def _part(self, one_way_us: int, these: list[str], those: list[str]) -> None:
        """The router passes packets between the two groups through a process that holds them for a while."""
        table = next(self.routing_tables)
        tunnel = f"far{table}"
        delay = self._spawn("delay", *self.client, "delay", *self.shape, tunnel, one_way_us)
        self._await_clients({"the router": delay})
        for device in "all", tunnel:
            Path(f"/proc/sys/net/ipv4/conf/{device}/rp_filter").write_text("0")
        ways = {way for one in these for other in those for way in ((one, other), (other, one))}
        run("ip", "-batch", "-", stdin=f"link set {tunnel} txqueuelen 30000 up\nroute add default dev {tunnel} table {table}\n" + "".join(
            f"rule add iif {one} to {self.addresses[other]} table {table}\n" for one, other in ways))

    def _spread_over_sites(self) -> None:
        sites = [self.hosts[site::self.options.sites] for site in range(self.options.sites)]
        name_sites(Path("cluster.toml"), {host: f"site{site}" for site, hosts in enumerate(sites) for host in hosts})
        sites[0] += self.coordinators
        for (one, other), share in distances(len(sites)).items():
            self._part(round(500 * self.options.farthest_ms * share), sites[one], sites[other])

    def _write_file(self) -> None:
        run("gracetree", "init", ".", "--coordinators", ",".join(self.addresses[name] for name in self.coordinators),
            "--hosts", ",".join(self.addresses[name] for name in self.hosts), "--state", Path("state").absolute(),
            "--heap", self.options.heap, "--max-processors", 16 + 2 * self.options.busy_readers,
            "--reclaim", self.options.reclaim)
        file = Path("cluster.toml")
        file.write_text("".join(setting + "\n" for setting in self.options.set) + file.read_text())
        if self.options.hosts_in_memory:
            for host in self.hosts:
                Path("state", host).mkdir(parents=True)
                run("mount", "-t", "tmpfs", "-o", "mode=700", "state", f"state/{host}")

    def _generate_rules(self) -> None:
        options = self.options
        generate = f"gracetree rules generate --seed {options.seed} --count"
        run("sh", "-ec", f"{generate} {options.rules} --actions >rules; {generate} {options.load} --actions >bulk; "
                         f"{generate} {options.rules} --trace | head -n {MOST_PACKETS} >trace; head -n {BURST_RULES} bulk >few")

    def _load_tables(self) -> None:
        options = self.options
        waiting = ["--wait", "--timeout", 5 * PATIENCE_S, "--host", self.observer()]
        for table, file in ("bulk", "few"), *((f"table{each}", "rules") for each in range(options.tables)):
            run("gracetree", "tables", "create", table, *waiting)
            run("gracetree", "rules", "load", file, "--table", table, "--rule-bytes", options.rule_bytes, *waiting)

    def _spawn(self, log: str, *words: object) -> subprocess.Popen[str]:
        with open(log + ".log", "a") as errors:
            self._started.append(subprocess.Popen([str(word) for word in words], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                  stderr=errors, text=True))
        return self._started[-1]

    def _start_client(self, command: str, host: str, *words: object) -> subprocess.Popen[str]:
        return self._spawn(f"{command}-{host}", *self.client, command, *self.shape, index_of(host), *words)

    @staticmethod
    def _await_clients(clients: dict[str, subprocess.Popen[str]]) -> None:
        for host, client in clients.items():
            if client.stdout is None or client.stdout.readline() != "ready\n":
                raise Failure(f"a client on {host} did not start")
