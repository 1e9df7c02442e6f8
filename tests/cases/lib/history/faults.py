"""The faults of a run. Each lasts until its repair.

A reboot is a kill and a removed segment: the boot id stays. Only a power loss drops unflushed writes."""
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from auditor.faults import send
from history import modules
from history.record import SECOND
from history.command_client import Command
from rig.core import need, until
from rig.network import now
from rig.slow_disks import slow_flushes

COMMON = """kill kill stop kill-often pause cut deaf mute cut-some kill-client pause-client leave copy reboot
    reboot-under-clients old-disk empty-disk swap-disk blackout root-and-host storm late-relay
    servers cut-clients revoke away retune slow-flushes stalled-reader silent-host stragglers calm""".split()
OF_THREE = """hand-over cut-etcd kill-etcd pause-etcd two-coordinators long-link long-cut long-root-from-hosts
    long-root-from-standbys long-etcd long-agent long-away""".split()
OF_VOLUMES = "full-disk", "power-loss", "power-loss-everywhere"


class Faults:
    def __init__(self, run):
        self.run, self.c, self.dice, self.wait = run, run.cluster, run.dice, run.pause
        self.unproved = set()  # Hosts whose folders no longer have the token of their incarnations.

    def make(self, kind):
        """Draws a member, a host and a coordinator, of which the fault takes what it needs."""
        c, run, pick = self.c, self.run, self.dice.choice
        self.root = c.root() or c.coordinators[0]
        self.name = self.root if self.dice.random() < 0.35 else pick(run.mortals)
        self.host, self.coordinator = pick(run.hosts), pick(c.coordinators)
        self.dispensable = self.host if run.single else self.name  # A lone coordinator's disk is never lost.
        run.event("fault", kind=kind, name=self.name, host=self.host, coordinator=self.coordinator, root=self.root)
        if added := modules.merged("FAULTS").get(kind):
            added(self)
        elif kind.startswith("long-"):
            self.long(kind[5:])
        else:
            getattr(self, kind.replace("-", "_"))()

    def calm(self):
        self.run.event("settled")
        self.wait(4, 4)

    # Processes

    def restart(self, name):
        self.c.kill(name)
        self.c.start(name)

    def wake_all(self):
        for name in self.c.members:
            self.c.signal(name, SIGCONT)
        for process in self.run.clients.values():
            self.run.tell(process, SIGCONT)

    def kill(self, end=None):
        (end or self.c.kill)(self.name)
        self.wait(0.01)
        self.c.start(self.name)

    def stop(self):
        self.kill(self.c.stop)

    def kill_often(self):
        for _ in range(self.dice.randrange(2, 8)):
            self.restart(self.host)
            self.wait(0.02, 0.5)

    def pause(self):
        self.c.signal(self.name, SIGSTOP)
        self.wait()
        self.wake_all()

    def root_and_host(self):
        self.c.signal(self.root, SIGSTOP)
        self.wait(0.01, 0.3)
        self.restart(self.host)
        self.wait(0.01, 2)
        self.wake_all()

    def hand_over(self):
        """The root moves on command, on a clean stop and on a kill, and its successor may pause as it is asked."""
        c = self.c
        for end in self.dice.sample([None, None, c.stop, c.kill], 4):
            root = until(c.root, 30) or self.root
            successor = self.dice.choice([each for each in c.coordinators if each != root])
            if end:
                end(root)
                self.wait(0.01, 0.5)
                c.start(root)
                c.ready(30, c.coordinators)
                continue
            words = ["gracetree", "coordinators", "hand-over", successor, "--host", self.host, "--timeout", "5"]
            with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
                if self.dice.random() < 0.5:
                    self.wait(0.01, 0.3)
                    c.signal(successor, SIGSTOP)
                    self.wait(0.01, 1)
                    self.wake_all()

    def kill_etcd(self, number=SIGKILL):
        send(filter(None, [self.c.etcd(self.name if self.name in self.c.coordinators else self.coordinator)]), number)

    def pause_etcd(self):
        self.kill_etcd(SIGSTOP)
        self.wait()
        self.wake_all()

    def two_coordinators(self):
        first, second = self.dice.sample(self.c.coordinators, 2)
        self.c.kill(first)
        self.wait()
        self.restart(second)
        self.wait()
        self.c.start(first)

    def leave(self):
        run, host = self.run, self.host
        run.down.add(host)
        run.end_clients(host, "reader")
        until(lambda: self.c.cli("host", "leave", host, "--timeout", 5).returncode == 0, 5)
        self.wait()
        run.down.discard(host)
        run.tend()
        until(lambda: self.c.cli("host", "join", host, "--timeout", 5).returncode == 0, 20)

    def away(self):
        """A host stays away for long enough to need a checkpoint, and may be killed as it catches up."""
        self.c.kill(self.host)
        self.wait(4, 8)
        self.c.start(self.host)
        if self.dice.random() < 0.5:
            self.kill_often()

    def retune(self):
        choices = {"fanout": [0, 2, 3], "root_fanout": [0, 1, 2], "direct_writers": [0, 1, 16], "max_waves": [0, 1, 4],
                   "batch_period_us": [0, 5000], "retired_limit_bytes": ["8MB", "20MB", "400MB"], "checkpoint_bytes": [1 << 18, 1 << 22]}
        for key in self.dice.sample(sorted(choices), 3):
            self.c.cli("settings", "set", key, self.dice.choice(choices[key]), "--host", self.host)
            self.wait(0.05, 0.8)

    # Clients

    def kill_client(self):
        for key in self.dice.sample(list(self.run.clients), 4):
            self.run.end_client(key)
        self.wait()

    def pause_client(self):
        self.run.tell(self.dice.choice(list(self.run.clients.values())), SIGSTOP)
        self.wait()
        self.wake_all()

    def some_hosts(self):
        return self.dice.sample(self.run.hosts, (len(self.run.hosts) + 1) // 2)

    def servers(self):
        for host in self.some_hosts():
            self.run.tell(self.run.clients[host, "server", 0], self.dice.choice([SIGKILL, SIGSTOP, SIGSTOP, signal.SIGTERM]))
        self.wait(1, 7)
        self.run.end_clients(None, "unlucky-python")
        self.wait(0.1, 0.1)
        self.wake_all()

    def cut_clients(self):
        for host in self.some_hosts():
            self.c.nft(host, f"add rule ip cut in ip saddr {self.c.switch.own_address} drop")
        self.wait(3, 7)
        self.c.heal()

    def poll(self, what, began, is_so):
        """Notes when a question was last asked in vain, so that a slow answer counts against nobody."""
        denied_at = began
        while (asked_at := now()) < began + 45 * SECOND and not is_so():
            denied_at = asked_at
            self.wait(0.03, 0.03)
        self.run.event("polled" if asked_at < began + 45 * SECOND else "stuck", what=what, began=began, denied_at=denied_at)

    def revoke(self):
        c, run = self.c, self.run
        name = f"guest{(id := next(run.ids))}"
        need(c.cli("certificates", "client", name, "--admin", "--out", name).returncode == 0, "no credentials")
        guest = run.start_client("guest", id=id)
        self.wait(1, 2)

        def is_refused_by(server):
            words = ["gracetree", "rules", "revision", "--server", server, "--credentials", name]
            return "revoked" in subprocess.run([*c.switch.on_switch, *words], capture_output=True, text=True).stderr

        until(lambda: c.cli("certificates", "revoke", name).returncode == 0, 60, "a revocation")
        self.poll("a revocation", now(), lambda: all(map(is_refused_by, run.servers.values())))
        run.event("revoked", credentials=name)
        self.wait(0.5, 0.5)
        run.tell(guest, SIGKILL)
        guest.wait()

    def stalled_reader(self):
        name = f"staller{next(self.run.ids)}."
        with subprocess.Popen([self.run.actor, "staller", self.host, name], stdout=subprocess.PIPE) as reader:
            entered = json.loads(reader.stdout.readline())["t"]
            self.poll("a stalled reader", entered, lambda: name in str(self.c.status(self.root).get("reports")))
            reader.kill()

    def silent_host(self):
        hosts = lambda: self.c.status(self.root).get("hosts") or []
        self.c.signal(self.host, SIGSTOP)
        self.poll("a silent host", now(), lambda: any(each["silent"] and each["name"] == self.host for each in hosts()))
        self.wake_all()

    def stragglers(self):
        """Each host's agent is paused or stopped for less than it takes to name it, while its readers go on."""
        for host in self.run.hosts:
            stops = self.dice.random() < 0.3
            self.c.stop(host) if stops else self.c.signal(host, SIGSTOP)
            others, end = [each for each in self.run.hosts if each != host], time.monotonic() + 0.7
            while others and time.monotonic() < end:
                Command(self.dice.choice(others), "main", timeout=2, wait=["--wait-healthy"]).ask("edit")
            self.c.start(host) if stops else self.wake_all()
            self.wait(0.5, 1)

    # Links

    def cut(self, peers=None, deaf=True, mute=True):
        c, name = self.c, self.name
        if deaf:
            c.cut(peers or c.members, [name])
        if mute:
            c.cut([name], peers or c.members)
        self.wait(0.1, 4)
        if self.dice.random() < 0.3 and name in self.run.hosts:
            self.restart(name)
            self.wait(0.05, 1)
        c.heal()

    def deaf(self):
        self.cut(mute=False)

    def mute(self):
        self.cut(deaf=False)

    def some_members(self):
        return self.dice.sample(self.run.mortals, self.dice.randint(1, len(self.run.mortals)))

    def cut_some(self):
        self.cut(self.some_members())

    def cut_etcd(self):
        self.c.cut(self.c.coordinators, [self.coordinator], "7411,7412")
        self.wait(0.1, 4)
        self.c.heal()

    # Memory and disks

    def forget(self, name):
        self.run.event("forgot", host=name)
        self.c.forget(name)

    def fence_dead(self, host):
        """Fences the host's earlier incarnations, whose processes have all been killed."""

        def is_clear():
            status = self.c.status(host)
            listed = [each["incarnation"] for each in status.get("hosts") or [] if each["name"] == host]
            dead = [each for each in listed if each != status["local"]["incarnation"]]
            for each in dead:
                self.c.cli("host", "fence", host, "--incarnation", f"{each:x}", "--host", host, "--timeout", 5)
            return status.get("root") and status["local"]["state"] == "joined" and not dead

        until(is_clear, 20)

    def reboot(self, names=None, meanwhile=None, loses_disk=None, survivors=False):
        """`loses_disk` befalls the first member. With `survivors`, clients other than readers outlive their domain."""
        run, names = self.run, names or [self.name]
        hosts = [name for name in names if name in run.hosts]
        run.down |= set(hosts)
        self.c.kill(*names)
        for name in hosts:
            run.end_clients(name, "reader" if survivors else None)
        self.wait(0.01, 1.5)
        for name in names:
            self.forget(name)
            if meanwhile:
                meanwhile(name)
        if loses_disk:
            loses_disk(names[0])
            self.unproved.add(names[0])
        self.c.start(*names)
        run.down -= set(hosts)
        if survivors:
            self.wait(2, 4)
            for name in hosts:
                run.end_clients(name)
        for name in sorted(self.unproved.intersection(hosts)):
            self.fence_dead(name)
            self.unproved.discard(name)

    def reboot_under_clients(self):
        self.reboot([self.host], survivors=True)

    def copy(self):
        self.c.copy_disk(self.name)

    def old_disk(self):
        self.reboot([self.dispensable], loses_disk=self.c.old_disk)

    def empty_disk(self):
        self.reboot([self.dispensable], loses_disk=self.c.empty_disk)

    def swap_disk(self):
        """The member's memory stays."""
        self.c.kill(self.dispensable)
        self.dice.choice([self.c.old_disk, self.c.empty_disk])(self.dispensable)
        self.c.start(self.dispensable)
        self.unproved.add(self.dispensable)

    def blackout(self):
        names = self.dice.sample(self.run.mortals, len(self.run.mortals))
        loses_disk = None if self.run.single else self.dice.choice([None, self.c.old_disk, self.c.empty_disk])
        self.reboot(names, loses_disk=loses_disk, survivors=self.dice.random() < 0.4)

    def power_loss(self, names=None):
        names, volumes = names or [self.name], self.run.volumes
        for name in names:
            self.c.signal(name, SIGSTOP)
        for name in names:
            volumes[name].cut_power()
        self.reboot(names, meanwhile=lambda name: (volumes[name].unmount(), volumes[name].mount()))

    def power_loss_everywhere(self):
        self.power_loss(self.run.mortals)

    def full_disk(self):
        fillers = [Path(self.run.volumes[name].folder, "filler") for name in self.dice.choice([[self.name], self.some_members()])]
        for filler in fillers:
            room = os.statvfs(filler.parent)
            subprocess.run(["fallocate", "-l", str(room.f_bfree * room.f_frsize), filler], capture_output=True)
        self.wait(2, 5)
        for filler in fillers:
            filler.unlink()
            subprocess.run(["sync", filler.parent], check=True)  # Otherwise a power loss may bring it back.

    def slow_flushes(self):
        names = self.dice.choice([[self.root], self.c.coordinators])
        with slow_flushes([self.c.agents[name].pid for name in names], self.dice.choice([50, 300, 700])):
            until(lambda: self.run.tend() or "DELAYED" in Path("flushes").read_text(), 45)
            self.wait(2, 5)

    # Several at once

    def storm(self):
        """Faults that overlap, with no disk among them."""
        c, run = self.c, self.run
        for _ in range(self.dice.randrange(5, 25)):
            name, step = self.dice.choice(run.mortals), self.dice.randrange(11)
            run.event("step", step=step, name=name)
            if step < 3 and (name in run.hosts or step == 0):
                self.restart(name)
            elif step == 3:
                c.signal(name, SIGSTOP)
            elif step == 4:
                c.cut(self.some_members(), [name])
            elif step == 5:
                c.cut([name], self.some_members())
            elif step == 6:
                c.heal()
            elif step == 7 and name in run.hosts and name not in self.unproved:
                self.reboot([name])
            elif step == 8 and name in run.hosts:
                run.tell(run.clients[name, "server", 0], self.dice.choice([SIGKILL, SIGSTOP]))
            else:
                self.wake_all()
            self.wait(0.01, 0.7)
        c.heal()
        self.wake_all()

    def late_relay(self):
        """A relay sleeps on a host's records while that host loses its domain and returns."""
        c, run = self.c, self.run
        pairs = [(each["name"], each["parent"]) for each in c.status(self.host).get("hosts") or []]
        if pairs := [pair for pair in pairs if set(pair) <= set(run.hosts)]:
            host, relay = self.dice.choice(pairs)
            run.end_clients(host, "reader")
            c.signal(relay, SIGSTOP)
            time.sleep(0.04)
            c.kill(host)
            self.forget(host)
            c.start(host)
            time.sleep(self.dice.uniform(0.25, 0.4))
            c.signal(relay, SIGCONT)
            self.wait(0.3, 0.3)
            run.end_clients(host)

    def hold(self, kind, spared):
        began = now()
        self.wait(6, 6)
        self.run.event("held", began=began, spared=sorted(spared), kind=kind)

    def long(self, kind):
        """A fault of 6 s, in which the hosts that it spares must go on getting changes accepted."""
        c, dice, spared = self.c, self.dice, set(self.run.hosts)
        away, second = dice.sample(c.coordinators, 2)
        if kind == "link":
            name = dice.choice([self.root, self.name])
            peer = dice.choice([each for each in self.run.mortals if each != name])
            c.cut([name], [peer], dice.choice([None, "7410", "7412"]))
            spared -= {name, peer}
        elif kind == "cut":
            c.cut(*dice.sample([[self.name], c.members], 2), dice.choice([None, "7410"]))
            spared -= {self.name}
        elif kind == "root-from-hosts":
            c.cut([self.root], c.hosts)
        elif kind == "root-from-standbys":
            c.cut([self.root], c.coordinators, dice.choice([None, "7410", "7412"]))
        elif kind == "etcd":
            send(filter(None, [c.etcd(dice.choice([self.root, away]))]), SIGSTOP)
        elif kind == "agent":
            c.agents[self.name].send_signal(SIGSTOP)
            spared -= {self.name}
        else:
            dice.choice([c.kill, c.stop])(away)
            self.wait(0.01, 2)
            if dice.random() < 0.5:
                c.stop(second)
                c.start(second)
            else:
                send(filter(None, [c.etcd(second)]), SIGKILL)
        self.hold(kind, spared)
        self.wake_all()
        c.heal()
        c.start(away)
