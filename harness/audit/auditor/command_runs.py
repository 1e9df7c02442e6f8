"""The runs on a system from `gracetree up`, driven by operators' commands alone."""
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .command_judge import CommandJudge
from .faults import family, send
from .machine import ClusterFile, segments_of
from .record import Record
from .stage import Stuck, wait_for

OUTAGE = 3.2  # seconds: past the 2 s deadline, with time left to ask for the status
STEPS = 5  # a rule is inserted with action 1, replaced up to action 4, and then perhaps deleted


def match_of(number):
    return f"@10.{number % 250}.0.0/{16 + number % 9} 0.0.0.0/0 0 : 65535 {number} : {number} 0x06/0xFF"


class System:
    def __init__(self, stage):
        self.stage = stage
        self.path = stage.folder / "cluster.toml"
        self.working = True
        self._numbers = itertools.count(1)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for log in self.stage.folder.glob("state/*/*.log"):
            shutil.copy(log, self.stage.folder / f"{log.parent.name}.{log.name}")
        self.command("down", "--erase")

    def command(self, *arguments):
        return self.stage.command(*arguments, "--cluster", self.path, seconds=180)

    def require(self, *arguments):
        result = self.command(*arguments)
        if result.returncode != 0:
            raise Stuck(f"gracetree {' '.join(map(str, arguments))} failed: {result.stderr.strip()}")

    def up(self, *options):
        self.require("up", *options)
        self.file = ClusterFile(self.path)
        self.hosts = [name for name in self.file.members if name.startswith("host")]

    def pids_of(self, name):
        """The agent that `up` started from this run's own cluster file, and its etcd."""
        for listing in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                words = listing.read_bytes().decode(errors="replace").split("\0")
                if "agent" in words and str(self.path) in words and name in words:
                    return family(int(listing.parent.name))
        return []

    def kill_agents(self, names):
        send([pid for name in names for pid in self.pids_of(name)], signal.SIGKILL)
        wait_for(lambda: not any(map(self.pids_of, names)), "killed agents to end")

    def power_off(self, names):
        self.stage.log("power-off", members=names)
        self.kill_agents(names)
        for name in names:
            for segment in segments_of(self.file.members[name]):
                segment.unlink()

    def status(self, host):
        return json.loads(self.command("status", "--json", "--host", host).stdout)["cluster"]

    def edit(self, dice, number, step):
        """Returns whether the edit was accepted."""
        verb = "insert" if step == 1 else "delete" if step == STEPS else "replace"
        wait = dice.random() < 0.6
        host = dice.choice(self.hosts)
        words = [verb, number, match_of(number), "--host", host, "--timeout", 5]
        words += ["--action", step] * (verb != "delete") + ["--wait"] * (wait and self.stage.plant != "no-wait")
        begin = time.monotonic_ns()
        if self.stage.plant == "lost-edit" and step == 1 and number % 5 == 0:
            self.stage.log("edit", rule=number, step=step, host=host, gone=False, begin=begin, position=1, in_force=False, said="")
            return False
        result = self.command("rules", *words)
        position = re.search(r"at position (\d+)", result.stdout) if result.returncode == 0 else None
        self.stage.log("edit", rule=number, step=step, host=host, gone=verb == "delete", begin=begin, said=result.stderr.strip(),
                       position=position and int(position[1]), in_force=wait and bool(position))
        return position

    def operate(self, seed):
        dice = random.Random(seed)
        while self.working:
            number = next(self._numbers)
            for step in range(1, dice.randint(2, STEPS + 1)):
                if not self.edit(dice, number, step):
                    break  # it may yet be accepted, so the rule is left alone from here on
                time.sleep(0.02)
            time.sleep(0.05)

    def look(self, host, final=False):
        begin = time.monotonic_ns()
        result = self.command("rules", "list", "--host", host, "--timeout", 2)
        if result.returncode == 0:
            actions = {int(rule): int(action) for rule, action in re.findall(r"(?m)^(\d+) .* action (\d+)", result.stdout)}
            self.stage.log("look", host=host, begin=begin, actions=list(actions.items()), final=final)
        elif final:
            raise Stuck(f"{host} cannot list its rules: {result.stderr.strip()}")

    def keep_looking(self, seed):
        dice = random.Random(seed)
        while self.working:
            self.look(dice.choice(self.hosts))
            time.sleep(0.05)

    def join_domain(self, host, **threads):
        """Opens a host's domain as an application would."""
        reader = self.stage.start_client("gracetree-audit-host", role="reader", domain=self.file.members[host]["domain"],
                                         retired_limit=1 << 30, max_processors=16, heap_bytes=4 << 30, fanout=16, **threads)
        reader.await_event("ready")
        return reader

    def fence_a_live_host(self):
        """A false fence. When the host wakes, a reader in its section must be killed, no other let in, and the breach reported."""
        asked, host = self.stage.dice.sample(self.hosts, 2)
        reader = self.join_domain(host, slow_readers=1)
        reader.order("stall", 1, 60)
        time.sleep(0.5)
        pids = self.pids_of(host)
        send(pids, signal.SIGSTOP)
        begin = time.monotonic_ns()
        try:
            self.require("host", "fence", host, "--host", asked)
        finally:
            self.stage.log("kill", id=reader.id)
            send(pids, signal.SIGCONT)
        reader.reap(seconds=10)
        wait_for(lambda: not self.pids_of(host), "the fenced agent to exit")
        self.stage.log("false-fence", host=host, begin=begin, reader=reader.id)
        wait_for(lambda: any(report["kind"] == "breach" for report in self.status(asked)["reports"]), "a breach report")
        self.stage.log("guard", holds=reader.child.returncode == -signal.SIGKILL, claim="a fenced host's readers are killed")
        latecomer = self.join_domain(host, slow_readers=1)
        time.sleep(0.5)
        latecomer.kill()
        self.stage.log("guard", holds=not latecomer.events("section"), claim="a fenced host admits no reader")
        self.up()

    def stall_a_reader(self):
        """Stalls a reader on one host, and asks `status` who holds the grace period."""
        host = self.stage.dice.choice(self.hosts)
        reader = self.join_domain(host, busy_readers=1)
        reader.order("stall", 1, OUTAGE)
        time.sleep(2.1)
        holders = self.status(self.hosts[0])["holders"] if self.stage.plant != "blind-status" else []
        self.stage.log("holders", wanted=[host, f"p{reader.id}/t1"], holders=holders)
        time.sleep(OUTAGE - 2)
        self.stage.quit([reader])

    def pause_a_host(self):
        asked, host = self.stage.dice.sample(self.hosts, 2)
        pids = self.pids_of(host)
        send(pids, signal.SIGSTOP)
        try:
            time.sleep(2)
            self.stage.log("holders", wanted=[host, None], holders=self.status(asked)["holders"])
        finally:
            send(pids, signal.SIGCONT)

    def knock(self):
        """Sends each member's own port what no peer would, and looks at who may open its segment."""
        for name, member in self.file.members.items():
            for junk in (b"GET / HTTP/1.0\r\n\r\n", b"\xff" * 4096, self.stage.dice.randbytes(4096)):
                with socket.create_connection((member["address"], member["port"]), timeout=10) as link:
                    try:
                        link.sendall(junk)
                        while link.recv(4096):
                            pass
                        dropped = True
                    except OSError as error:
                        dropped = not isinstance(error, TimeoutError)
                self.stage.log("guard", holds=dropped and bool(self.pids_of(name)), claim=f"{name} drops junk and lives")
            for segment in segments_of(member):
                if self.stage.plant == "open-segment":
                    segment.chmod(0o640)
                self.stage.log("guard", holds=os.stat(segment).st_mode & 0o077 == 0, claim=f"{segment} is private")
            self.stage.log("guard", holds=member["address"] == "127.0.0.1", claim=f"{name} is on loopback")

    def show_bad_papers(self):
        """Opens TLS to each of this cluster's ports, etcd's too, with no certificate and with another cluster's."""
        other = self.stage.folder / "other"
        self.stage.command("init", other, "--coordinators", "127.0.0.2,127.0.0.3,127.0.0.4", "--hosts", "127.0.0.5")
        issuer = self.path.parent if self.stage.plant == "trusted-stranger" else other
        for name, member in self.file.members.items():
            for port, has_papers in itertools.product((member[key] for key in member if key.endswith("port")), (False, True)):
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
                context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
                if has_papers:
                    context.load_cert_chain(issuer / "tls/host0.crt", issuer / "tls/host0.key")
                refused = False
                try:
                    with context.wrap_socket(socket.create_connection((member["address"], port), timeout=1)) as link:
                        link.recv(1)
                except OSError as error:
                    refused = "ALERT" in str(error)
                self.stage.log("guard", holds=refused, claim=f"{name} refuses {'a foreign' if has_papers else 'no'} certificate on {port}")


@contextlib.contextmanager
def operated(stage, *options):
    with System(stage) as system:
        system.up(*options)
        with ThreadPoolExecutor(5) as pool:
            jobs = [pool.submit(job, stage.dice.random()) for job in [system.operate] * 3 + [system.keep_looking] * 2]
            try:
                time.sleep(1)
                yield system
                time.sleep(2)
            finally:
                system.working = False
        for job in jobs:
            job.result()
        system.require("rules", "insert", 65535, match_of(65535), "--wait")
        for host in system.hosts:
            system.look(host, final=True)


def judge(folder):
    return CommandJudge(Record(folder))


def one_host(stage):
    """`up` with no options: a stalled reader, junk, an orderly restart and a power loss."""
    with operated(stage) as system:
        system.stall_a_reader()
        system.knock()
        system.require("down")
        system.up()
        time.sleep(1)
        system.power_off(list(system.file.members))
        system.up()


def many_hosts(stage):
    """`up --hosts 5 --tls`: stalls, pauses and junk, a false fence, the root's death, a wiped host, and a power loss everywhere."""
    with operated(stage, "--hosts", 5, "--tls") as system:
        system.stall_a_reader()
        system.pause_a_host()
        system.knock()
        system.show_bad_papers()
        system.fence_a_live_host()
        system.power_off([system.status("host0")["root"]["name"]])
        time.sleep(OUTAGE)
        system.up()
        wiped = stage.dice.choice(system.hosts)
        system.power_off([wiped])
        shutil.rmtree(system.file.disk_of(wiped))
        system.up()
        system.require("host", "fence", wiped)
        time.sleep(2)
        system.power_off(list(system.file.members))
        system.up()
