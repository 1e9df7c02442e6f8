"""A cluster of real agents, each in a network namespace of its own, and the faults that can befall it.
It signals only processes that it started."""
import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from auditor.faults import children, send
from auditor.network import Switch
from rig.core import until

now = time.monotonic_ns
DIES_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]


class SetupFailed(Exception):
    pass


class Cluster:
    """Call start() only from the main thread: agents die with the thread that started them."""

    def __init__(self, hosts, coordinators=3, heap="512MB", **settings):
        self.coordinators = [f"coordinator{i}" for i in range(coordinators)]
        self.hosts = [f"host{i}" for i in range(hosts)]
        self.members = self.coordinators + self.hosts
        self.switch = Switch(len(self.members), subnet="10.42.0")
        self.address = {name: self.switch.address(i) for i, name in enumerate(self.members)}
        self.agents, self.programs = {}, {}
        file = self.switch.init_cluster(
            "gracetree", Path("site").resolve(), coordinators, hosts, settings, "--heap", heap, "--state", Path("state").resolve()
        )
        os.environ["GRACETREE_CLUSTER"] = str(file)
        self.domain = dict(zip(self.members, re.findall(r'domain = "(.*)"', file.read_text())))
        for name in self.members:
            self.nft(name, "add table ip cut\nadd chain ip cut in { type filter hook input priority 0; }")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.members)
        self.switch.destroy()

    def inside(self, name):
        return self.switch.inside(self.members.index(name))

    def nft(self, name, text):
        subprocess.run([*self.inside(name), "nft", "-f", "-"], input=text + "\n", text=True, check=True)

    def cut(self, senders, receivers, ports=None):
        """Drops packets one way."""
        for name in receivers:
            if sources := ",".join(self.address[each] for each in senders if each != name):
                for which in [f"tcp sport {{{ports}}}", f"tcp dport {{{ports}}}"] if ports else [""]:
                    self.nft(name, f"add rule ip cut in ip saddr {{{sources}}} {which} drop")

    def throttle(self, name, rate, **options):
        self.switch.throttle(self.members.index(name), rate, **options)

    def heal(self, *names):
        for name in names or self.members:
            self.nft(name, "flush chain ip cut in")

    def start(self, *names):
        for name in names:
            if self.running(name):
                continue
            with open(f"{name}.log", "a") as log:
                program = self.programs.get(name, ["gracetree", "agent", "--name", name])
                self.agents[name] = subprocess.Popen(
                    [*DIES_WITH_PARENT, *self.inside(name), *program], stdout=log, stderr=log, start_new_session=True
                )

    def running(self, name):
        return name in self.agents and self.agents[name].poll() is None

    def etcd(self, name):
        return next(iter(children(self.agents[name].pid)), None) if self.running(name) else None

    def signal(self, name, number):
        """To the agent and its etcd."""
        if self.running(name):
            send(filter(None, [self.etcd(name), self.agents[name].pid]), number)

    def kill(self, *names):
        etcds = [self.etcd(name) for name in names]
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            if agent := self.agents.pop(name, None):
                agent.wait()
        for pid in filter(None, etcds):

            def gone():
                with suppress(OSError):
                    return len(os.listdir(f"/proc/{pid}/task")) == 1 and ") Z" in Path(f"/proc/{pid}/stat").read_text()
                return True

            until(gone, 5, step=0.01)

    def stop(self, name):
        if self.running(name):
            self.agents[name].terminate()
            until(lambda: not self.running(name), 15, step=0.01)
        self.kill(name)

    def forget(self, name):
        """Its memory is lost, as in a reboot."""
        Path(f"/dev/shm/gracetree.{self.domain[name]}").unlink(missing_ok=True)

    def copy_disk(self, name):
        shutil.rmtree(f"{name}.copy", ignore_errors=True)
        self.signal(name, signal.SIGSTOP)
        time.sleep(0.03)
        subprocess.run(["cp", "-a", "--sparse=always", f"state/{name}", f"{name}.copy"])
        self.signal(name, signal.SIGCONT)

    def empty_disk(self, name):
        shutil.rmtree(f"state/{name}", ignore_errors=True)

    def old_disk(self, name):
        self.empty_disk(name)
        subprocess.run(["cp", "-aT", "--sparse=always", f"{name}.copy", f"state/{name}"])
        if os.path.ismount(f"state/{name}"):  # Such a volume may lose power next.
            subprocess.run(["sync", "-f", f"state/{name}"], check=True)

    def cli(self, *words, input=None, limit=60):
        try:
            return subprocess.run(
                ["gracetree", *map(str, words)], input=input, capture_output=True, text=True, timeout=limit
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, 124, "", "no end")

    def status(self, name):
        with suppress(ValueError):
            return json.loads(self.cli("status", "--json", "--host", name, limit=5).stdout).get("cluster") or {}
        return {}

    def state_of(self, name):
        return (self.status(name).get("local") or {}).get("state")

    def root(self):
        return next((name for name in self.coordinators if self.running(name) and self.state_of(name) == "root"), None)

    def ready(self, seconds=30, names=None):
        return until(
            lambda: all(self.state_of(name) in ("joined", "standby", "root") for name in names or self.members), seconds
        )
