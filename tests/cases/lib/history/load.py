"""A cluster under a skewed load, whose clients leave what they sent and got back in the record.

Every member is `gracetree agent` but the witness, which is the same agent and replica with observers."""
import itertools
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from history import modules
from history.caller import LASTING, PASSING
from history.command_client import Command
from history.record import FOLDER, Recorder
from rig.core import need, until
from rig.network import Cluster, now
from rig.volumes import Volume

ROLES = {
    "ON_EACH_HOST": ("server", "reader", "reader", "writer", "side-writer", "admin", "commands"),
    "ON_FIRST_HOST": ("operator", "unlucky", "watch"),
    "REMOTE": ("commands", "operator", "unlucky", "watch", "python", "unlucky-python"),
}
LAST_TABLE = "the-last"


class Run:
    def __init__(self, actor, seed, single, hosts, has_volumes, coordinators=3, rig=Cluster, **settings):
        self.actor, self.dice, self.single = actor, random.Random(seed), single
        pick = self.dice.choice
        self.settings = {
            "fanout": pick([0, 2]),
            "direct_writers": pick([16, 16, 1]),
            "early_checkpoint_bytes": pick([65536, 1 << 20]),
            "retired_limit_bytes": pick([10**6, 2 * 10**7, 10**8]),
            "reclaim": pick(["cluster", "host"]),
            "fence_after_ms": 30_000,
            **settings,
        }
        heap = [*modules.each("HEAP"), "2GB"][0]
        self.cluster = c = rig(1 if single else hosts + 1, 1 if single else coordinators, heap=heap, **self.settings)
        self.witness = c.coordinators[0] if single else c.hosts[-1]
        self.hosts = [name for name in c.hosts if name != self.witness]
        self.mortals = c.coordinators + self.hosts
        self.volumes = {name: Volume(name) for name in self.mortals if has_volumes}
        self.servers = {host: f"{c.address[host]}:7500" for host in self.hosts}
        c.programs[self.witness] = ["sh", "-c", f'exec "$0" witness {self.witness} >> {FOLDER}/witness', actor]
        self.setting = "direct_writers" if "fence_program" in settings else "fence_after_ms"  # One whose large values have no effect.
        os.environ.update(ACTOR=actor, SETTING=self.setting, SERVERS=",".join(self.servers.values()))
        FOLDER.mkdir()
        self.event = Recorder("events").note
        self.ids, self.clients, self.down = itertools.count(1), {}, set()

    def start_client(self, role, host=None, id=None):
        c, id, seed = self.cluster, id or next(self.ids), self.dice.getrandbits(32)
        output = "clients.log"
        if role == "server":
            words = [*c.inside(host), "gracetree", "serve", "--host", host, "--listen", self.servers[host]]
        elif role == "reader":
            Recorder(f"reader-{id}").note("client", host=host, interface="reader")
            words, output = [self.actor, role, host, seed], FOLDER / f"reader-{id}"
        else:
            words = [*c.switch.on_switch, sys.executable, "-m", "history.client", role, id, seed, *filter(None, [host])]
        with open(output, "a") as out, open("clients.log", "a") as log:
            process = subprocess.Popen(list(map(str, words)), stdout=out, stderr=log, start_new_session=True)
        process.id = id
        return process

    def roles_on(self, host):
        places = ["REMOTE"] if not host else ["ON_EACH_HOST"] + ["ON_FIRST_HOST"] * (host == self.hosts[0])
        return [role for place in places for role in ROLES[place] + modules.joined(place)]

    def tend(self):
        """Starts the clients that are missing, and any agent that has ended by itself."""
        for host in [None, *sorted(set(self.hosts) - self.down)]:
            for slot, role in enumerate(self.roles_on(host)):
                if (old := self.clients.get((host, role, slot))) and old.poll() is None:
                    continue
                if old and old.returncode not in (-signal.SIGKILL, *{"reader": [3], "server": [0, -signal.SIGTERM]}.get(role, [])):
                    self.event("crash", what=role, host=host, code=old.returncode, reason=Path("clients.log").read_text()[-900:])
                self.clients[host, role, slot] = self.start_client(role, host)
        for name, agent in list(self.cluster.agents.items()):
            if agent.poll() is not None:
                self.event("crash", what="agent", host=name, code=agent.returncode, reason=Path(f"{name}.log").read_text()[-300:])
                self.cluster.start(name)

    def tell(self, process, number):
        """Signals a client and what it has started."""
        if process.poll() is None:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, number)

    def end_client(self, key):
        self.tell(process := self.clients.pop(key), signal.SIGKILL)
        process.wait()
        if key[1].endswith("python"):  # The others' callers are their children, which may take longer to end.
            self.event("killed", process=process.id)

    def end_clients(self, host, role=None):
        for key in [key for key in self.clients if key[0] == host and role in (None, key[1])]:
            self.end_client(key)

    def pause(self, low=0.05, high=3.0):
        end = time.monotonic() + low + (high - low) * self.dice.random() ** 2
        while time.monotonic() < end:
            self.tend()
            time.sleep(0.03)

    def note_lags(self):
        """The bounds on time are for a machine that is not starved."""
        while True:
            began = now()
            time.sleep(0.01)
            if (lag := now() - began - 10**7) > 10**7:
                self.event("lag", lag=lag)

    def is_settled(self):
        self.tend()
        empty_change = "rules", "apply", "-", "--wait", "--timeout", 2
        return self.cluster.ready(0) and self.cluster.cli(*empty_change, input="begin\ncommit\n").returncode == 0

    def begin(self):
        c = self.cluster
        subprocess.run([*c.switch.on_switch, *"ip link set lo up".split()], check=True)  # for the clients' relays
        c.start(*c.members)
        need(c.ready(90), "the cluster did not start")
        need(c.cli("certificates", "client", "admin", "--admin", "--out", "admin").returncode == 0, "no credentials")
        self.event("begin", hosts=self.hosts, modules=modules.names(), first_value=self.settings[self.setting], **self.settings)
        threading.Thread(target=self.note_lags, daemon=True).start()
        for name in self.mortals:
            c.copy_disk(name)
        for host in self.hosts:
            self.clients[host, "server", 0] = self.start_client("server", host)
        need(self.start_client("tour").wait() == 0, Path("clients.log").read_text()[-2000:])
        for begin in modules.each("begin"):
            begin(self)

    def await_witness(self):
        """No verdict waits for the witness. Once it has noted a last record, it has all that any client saw."""
        on_host = lambda: Command(self.hosts[0], LAST_TABLE, timeout=10)
        is_made = lambda: LAST_TABLE in self.cluster.cli("tables", "list", "--host", self.hosts[0]).stdout
        is_noted = lambda: re.search(f'"{LAST_TABLE}".*\n', (FOLDER / "witness").read_text())
        if not (until(lambda: on_host().ask("create") or is_made(), 45) and until(is_noted, 90, step=0.3)):
            self.event("stuck", what="the witness", status={name: self.cluster.status(name) for name in self.cluster.members})

    def go(self, faults):
        """`faults` yields functions, each of which makes a fault and repairs it."""
        with self.cluster as c:
            self.begin()
            self.event("settled")
            self.pause(1, 1)
            for fault in faults:
                fault()
                self.event("repaired")
                # No disk is lost while another coordinator is still copying what it lacks.
                if not until(self.is_settled, 45):
                    self.event("stuck", status={name: c.status(name) for name in c.members})
                    break
                self.event("settled")
                self.pause(0.2, 1.5)
            self.pause(1, 1)
            self.event("fault", kind="end")
            for host in [None, *self.hosts]:
                self.end_clients(host)
            for host, table in itertools.product(c.hosts, LASTING + PASSING):
                (last := Command(host, table, timeout=10)).note("final")
                last.ask("list")
            for end in modules.each("end"):
                end(self)
            self.await_witness()
        for volume in self.volumes.values():
            volume.remove()
