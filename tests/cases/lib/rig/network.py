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
        self.address = {name: f"10.42.0.{i + 1}" for i, name in enumerate(self.members)}
        self.agents, self.spaces, self.programs = {}, {}, {}

        def addresses(names):
            return ",".join(self.address[name] for name in names)

        subprocess.run(
            [
                "gracetree",
                "init",
                "site",
                "--coordinators",
                addresses(self.coordinators),
                "--hosts",
                addresses(self.hosts),
                "--heap",
                heap,
                "--state",
                Path("state").resolve(),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        file = Path("site/cluster.toml").resolve()
        text = file.read_text()
        for key, value in settings.items():
            text = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)
        file.write_text(text)
        os.environ["GRACETREE_CLUSTER"] = str(file)
        self.domain = dict(zip(self.members, re.findall(r'domain = "(.*)"', text)))
        subprocess.run("ip link add name br0 up type bridge".split(), check=True)
        ours = os.readlink("/proc/self/ns/net")
        for i, name in enumerate(self.members):
            holder = self.spaces[name] = subprocess.Popen([*DIES_WITH_PARENT, "unshare", "--net", "sleep", "3600"])
            until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != ours, 5, step=0.005)
            subprocess.run(
                f"ip link add name v{i} up master br0 type veth peer name eth0 netns {holder.pid}".split(), check=True
            )
            subprocess.run(
                [*self.inside(name), "ip", "-batch", "-"],
                text=True,
                check=True,
                input=f"link set lo up\nlink set eth0 up\naddr add {self.address[name]}/24 dev eth0\n",
            )
            self.nft(name, "add table ip cut\nadd chain ip cut in { type filter hook input priority 0; }")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.members)
        subprocess.run(
            "ip -batch -".split(),
            text=True,
            input="".join(f"link del v{i}\n" for i in range(len(self.spaces))) + "link del br0\n",
        )
        for holder in self.spaces.values():
            holder.kill()

    def inside(self, name):
        return ["nsenter", f"--net=/proc/{self.spaces[name].pid}/ns/net"]

    def nft(self, name, text):
        subprocess.run([*self.inside(name), "nft", "-f", "-"], input=text + "\n", text=True, check=True)

    def cut(self, senders, receivers, ports=None):
        """Drops packets one way."""
        for name in receivers:
            if sources := ",".join(self.address[each] for each in senders if each != name):
                for which in [f"tcp sport {{{ports}}}", f"tcp dport {{{ports}}}"] if ports else [""]:
                    self.nft(name, f"add rule ip cut in ip saddr {{{sources}}} {which} drop")

    def throttle(self, name, rate):
        """Slows what it receives."""
        port = f"v{self.members.index(name)}"
        subprocess.run(f"tc qdisc replace dev {port} root tbf rate {rate} burst 32k latency 100ms".split(), check=True)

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
        for task in Path(f"/proc/{self.agents[name].pid}/task").glob("*") if self.running(name) else []:
            with suppress(OSError):
                for child in (task / "children").read_text().split():
                    return int(child)

    def signal(self, name, number):
        """To the agent and its etcd."""
        for pid in [self.etcd(name), self.agents[name].pid] if self.running(name) else []:
            with suppress(ProcessLookupError, TypeError):
                os.kill(pid, number)

    def kill(self, *names):
        children = [self.etcd(name) for name in names]
        for name in names:
            self.signal(name, signal.SIGKILL)
        for name in names:
            if agent := self.agents.pop(name, None):
                agent.wait()
        for pid in filter(None, children):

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
        subprocess.run(["cp", "-a", "--sparse=always", f"{name}.copy", f"state/{name}"])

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
