"""Runs a skewed load and one fault after another, and leaves what the clients sent and got back in record/.

Every member is `gracetree agent` but the witness, which is the same agent and replica with the documented observers.
A reboot here is a kill and a removed segment: the boot id stays, and unflushed writes are not dropped."""
import itertools
import json
import os
import random
import re
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from history.model import KEYS, MARKER, VERBS
from rig.core import until
from rig.network import Cluster, SetupFailed, now

RATE = 500  # changes a second, of the busiest writer
FILLERS = 20_000  # the most rules in a load
PAUSE_MS = 1500  # the longest between two steps of an admin
REJECTIONS = {
    "already has": 2,
    "no such rule": 3,
    "there is no rule": 3,
    "several rules": 4,
    "no room": 5,
    "is at revision": 6,
}


def match_text(key, variant):
    return f"@0.0.0.0/0 10.0.{key}.0/{24 + variant} 0 : 65535 0 : 65535 0x00/0x00"


def parse_rule(line):
    words = line.split()
    return [int(words[0]), int(words[2].split("/")[1]) - 24, int(words[words.index("action") + 1]), int(words[-1])]


def dump_of(text):
    rules = [parse_rule(line) for line in text.splitlines() if not line.startswith("#")]
    fillers = [rule[2] for rule in rules if rule[0] > MARKER]
    return [[rule for rule in rules if rule[0] <= MARKER], len(fillers), sum(fillers)]


class Run:
    def __init__(self, actor, seed, single, hosts):
        self.actor, self.dice, self.single = actor, random.Random(seed), single
        pick = self.dice.choice
        keys = dict(
            fanout=pick([0, 2]),
            direct_writers=pick([16, 16, 1]),
            early_checkpoint_bytes=pick([65536, 1 << 20]),
            retired_limit_bytes=pick([10**6, 10**8]),
        )
        self.cluster = c = Cluster(1 if single else hosts + 1, 1 if single else 3, **keys)
        self.witness = c.coordinators[0] if single else c.hosts[-1]
        self.hosts = [name for name in c.hosts if name != self.witness]
        c.programs[self.witness] = [actor, "witness", self.witness, "record/witness"]
        Path("record").mkdir()
        self.events = open("record/events", "a", buffering=1)
        self.ids, self.clients, self.down, self.over = itertools.count(1), {}, set(), False
        self.unproved = set()  # Hosts whose folders no longer have the token of their incarnations.
        self.host_locks = {name: threading.Lock() for name in self.hosts}

    def event(self, *what):
        print(json.dumps([now(), *what]), file=self.events)

    # Clients

    def tend(self):
        """Starts the clients that are missing, and any agent that has ended by itself."""
        for host in sorted(set(self.hosts) - self.down):
            for role, slot in ("writer", 0), ("writer", 1), ("admin", 0), ("reader", 0), ("reader", 1):
                if (old := self.clients.get((host, role, slot))) and old.poll() is None:
                    continue
                if old and old.returncode not in (0, 3, -signal.SIGKILL):
                    self.event("crash", host, role, old.returncode)
                id, pick = next(self.ids), self.dice.choice
                more = {
                    "writer": [
                        max(10, RATE // (1 + self.hosts.index(host)) // (1 + 4 * slot)),
                        pick("001"),
                        pick([40, 1500, 10000, 10000]),
                    ],
                    "admin": [FILLERS, PAUSE_MS],
                    "reader": [],
                }[role]
                self.event("client", id, host, role, *more)
                with open("clients.log", "a") as log:
                    self.clients[host, role, slot] = subprocess.Popen(
                        [
                            self.actor,
                            role,
                            host,
                            f"record/{id}.{host}.{role}",
                            *map(str, [id, self.dice.getrandbits(32), *more]),
                        ],
                        stderr=log,
                    )
        for name, agent in list(self.cluster.agents.items()):
            if agent.poll() is not None:
                self.event("crash", name, "agent", agent.returncode, Path(f"{name}.log").read_text()[-300:])
                self.cluster.start(name)

    def end_clients(self, host, roles=("writer", "admin", "reader")):
        for key in [key for key in self.clients if key[0] == host and key[1] in roles]:
            process = self.clients.pop(key)
            process.kill()
            process.wait()

    def operator(self, host, id, dice):
        """The commands, one at a time."""
        file, tags, seen = open(f"record/{id}.{host}.cli", "a", buffering=1), itertools.count(id << 20 | 1), 0
        note = lambda *what: print(json.dumps(what), file=file)
        ids = itertools.count(1)

        def refusal(text):
            rejection = next((code for words, code in REJECTIONS.items() if words in text), 0)
            edit, revision = re.search(r"edit (\d+):", text), re.search(r"at revision (\d+)", text)
            return [
                1,
                8 if rejection else 3,
                rejection,
                int(edit[1]) - 1 if edit else 0,
                int(revision[1]) if revision else None,
                0,
                0,
                text.strip(),
            ]

        def finish(op, result):
            nonlocal seen
            if found := re.search(r"(in force|accepted) at position (\d+), revision (\d+)", result.stdout):
                discarded, seen = re.search(r"discarding (\d+)", result.stdout), int(found[3])
                note("done", op, now(), 0, 0, 0, 0, seen, int(found[2]), int(discarded[1]) if discarded else 0, "")
                if found[1] == "in force":
                    note("force", now(), int(found[2]))
            elif found := re.search(r"accepted at position (\d+), but", result.stderr):
                note("done", op, now(), 0, 0, 0, 0, None, int(found[1]), None, "")
            elif result.returncode in (1, 2) and "may have taken effect" not in result.stderr:
                note("done", op, now(), *refusal(result.stderr))
            else:
                note("done", op, now(), 2, 7, 0, 0, 0, 0, 0, result.stderr.strip())

        def some_edit(first):
            key, kind = int((KEYS + 1) ** dice.random()), dice.randrange(100)
            if key > 8 and kind < 25:
                return ["i", key, 0, next(tags)]
            return (
                ["d", key, -1, 0]
                if key > 8 and kind < 35 and not first
                else ["r", key, dice.choice([-1, -1, 0, 1, 2]), next(tags)]
            )

        while not self.over:
            time.sleep(dice.random() * 0.15)
            with self.host_locks[host]:
                if host in self.down:
                    continue
                wait = ["--wait"] if dice.random() < 0.5 else []
                rules = lambda *words, **more: self.cluster.cli(
                    "rules", *words, "--host", host, "--timeout", 2, limit=25, **more
                )
                choice, op, began = dice.randrange(100), next(ids), now()
                condition = seen if dice.random() < 0.2 else None
                conditions = [] if condition is None else ["--if-revision", condition]
                if choice < 30:
                    kind, key, variant, action = edit = some_edit(True)
                    note("change", op, began, [edit], None)
                    finish(
                        op,
                        rules(
                            VERBS[kind],
                            key,
                            *([match_text(key, variant)] if variant >= 0 else []),
                            "--action",
                            action,
                            *wait,
                        ),
                    )
                elif choice < 45:
                    changes = [
                        (next(ids), [some_edit(i == 0) for i in range(dice.choice([1, 1, 3]))])
                        for _ in range(dice.randrange(1, 40))
                    ]
                    line = lambda kind, key, variant, action: (
                        f"{VERBS[kind]} {key} {match_text(key, variant) if variant >= 0 else ''}"
                        f"{f' action {action}' if action else ''}\n"
                    )
                    for op, edits in changes:
                        note("change", op, began, edits, None)
                    result = rules(
                        "apply",
                        "-",
                        *wait,
                        input="".join(
                            "begin\n" + "".join(line(*e) for e in edits) + "commit\n" for _, edits in changes
                        ),
                    )
                    for (op, _), verdict in zip(changes, result.stdout.splitlines()):
                        note(
                            "done",
                            op,
                            now(),
                            *(
                                [0, 0, 0, 0, int(verdict[3:]), 0, 0, ""]
                                if verdict.startswith("ok ")
                                else refusal(verdict)
                                if verdict.startswith("refused")
                                else [2, 7, 0, 0, 0, 0, 0, ""]
                            ),
                        )
                        if wait and verdict.startswith("ok ") and "not in force" not in result.stderr:
                            note("force-revision", now(), int(verdict[3:]))
                elif choice < 60:
                    note("change", op, began, [], None)
                    result = rules("revision")
                    note(
                        "done",
                        op,
                        now(),
                        *(
                            [0, 0, 0, 0, seen := int(result.stdout), 0, 0, ""]
                            if result.returncode == 0
                            else [2, 7, 0, 0, 0, 0, 0, ""]
                        ),
                    )
                elif choice < 75:
                    if (result := rules("list")).returncode == 0:
                        note("list", began, now(), None, dump_of(result.stdout))
                elif choice < 94:
                    key = int((KEYS + 1) ** dice.random())
                    if (result := rules("lookup", "-v", "1.1.1.1", f"10.0.{key}.1", 1, 1, 6)).returncode == 0:
                        note(
                            "lookup",
                            began,
                            now(),
                            key,
                            None if result.stdout.strip() == "0" else parse_rule(result.stdout),
                        )
                elif choice < 96:
                    note("rollback", op, began, condition)
                    finish(op, rules("rollback", *conditions, *wait))
                else:
                    tag = next(tags)
                    lines = [
                        [key, dice.choice([0, 0, 1]), dice.choice([tag, None])]
                        for key in range(1, KEYS + 1)
                        if key <= 8 or dice.random() < 0.8
                    ]
                    note("load", op, began, tag, lines, 0, condition)
                    text = "".join(
                        f"{key} {match_text(key, variant)}{f' action {action}' if action else ''}\n"
                        for key, variant, action in lines
                    )
                    finish(
                        op,
                        rules(
                            "load", "-", *conditions, *wait, input=f"{text}{MARKER} {match_text(255, 0)} action {tag}\n"
                        ),
                    )

    # Faults. Each lasts until its repair.

    def pause(self, low=0.05, high=3.0):
        end = time.monotonic() + low + (high - low) * self.dice.random() ** 2
        while time.monotonic() < end:
            self.tend()
            time.sleep(0.03)

    def victim(self):
        c = self.cluster
        return c.root() or c.coordinators[0] if self.dice.random() < 0.35 else self.dice.choice(c.members)

    def fence_dead(self, host):
        """Fences the host's earlier incarnations, whose processes have all been killed."""

        def clear():
            status = self.cluster.status(host)
            dead = [
                each
                for each in status.get("hosts") or []
                if each["name"] == host and each["incarnation"] != status["local"]["incarnation"]
            ]
            for each in dead:
                self.cluster.cli(
                    "host", "fence", host, "--incarnation", f"{each['incarnation']:x}", "--host", host, "--timeout", 5
                )
            return status.get("root") and status["local"]["state"] == "joined" and not dead

        until(clear, 20)

    def reboot(self, names, disk=None, survivors=False):
        c, hosts = self.cluster, [name for name in names if name in self.hosts]
        self.down |= set(hosts)
        c.kill(*names)
        for name in hosts:
            self.end_clients(name, ["reader"] if survivors else ["reader", "writer", "admin"])
        self.pause(0.01, 1.5)
        for name in names:
            with self.host_locks.get(name, threading.Lock()):
                c.forget(name)
        if disk == "old":
            c.old_disk(names[0])
        elif disk == "empty":
            c.empty_disk(names[0])
        c.start(*names)
        self.down -= set(hosts)
        if survivors:
            self.pause(2, 4)
        for name in hosts if survivors else []:
            self.end_clients(name, ["writer", "admin"])
        for name in hosts:
            if disk and name == names[0] or name in self.unproved:
                self.fence_dead(name)
                self.unproved.discard(name)

    def fault(self, kind):
        c, dice = self.cluster, self.dice
        name, host, coordinator = self.victim(), dice.choice(self.hosts), dice.choice(c.coordinators)
        others = [each for each in c.members if each != name]
        stock = name if name != self.witness or self.single else host
        self.event("fault", kind, name, host, coordinator)
        if kind in ("kill", "stop"):
            (c.kill if kind == "kill" else c.stop)(stock)
            self.pause(0.01)
            c.start(stock)
        elif kind == "kill-often":
            for _ in range(dice.randrange(2, 8)):
                c.kill(host)
                c.start(host)
                self.pause(0.02, 0.5)
        elif kind == "pause":
            c.signal(name, signal.SIGSTOP)
            self.pause()
            c.signal(name, signal.SIGCONT)
        elif kind in ("cut", "deaf", "mute", "cut-some"):
            peers = dice.sample(others, dice.randrange(1, len(others) + 1)) if kind == "cut-some" else others
            if kind != "mute":
                c.cut(peers, [name])
            if kind != "deaf":
                c.cut([name], peers)
            self.pause(0.1, 4)
            if dice.random() < 0.3 and stock == name and name in self.hosts:
                c.kill(name)
                c.start(name)
                self.pause(0.05, 1)
            c.heal()
        elif kind == "cut-etcd":
            c.cut(c.coordinators, [coordinator], "7411,7412")
            self.pause(0.1, 4)
            c.heal(coordinator)
        elif kind in ("kill-etcd", "pause-etcd"):
            if pid := c.etcd(name if name in c.coordinators else coordinator):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL if kind == "kill-etcd" else signal.SIGSTOP)
                    if kind == "pause-etcd":
                        self.pause()
                        os.kill(pid, signal.SIGCONT)
        elif kind in ("kill-client", "pause-client"):
            process = dice.choice(list(self.clients.values()))
            process.send_signal(signal.SIGKILL if kind == "kill-client" else signal.SIGSTOP)
            self.pause()
            process.send_signal(signal.SIGCONT)
        elif kind == "leave":
            self.down.add(host)
            self.end_clients(host, ["reader"])
            until(lambda: c.cli("host", "leave", host, "--timeout", 5).returncode == 0, 5)
            self.pause()
            self.down.discard(host)
            self.tend()
            until(lambda: c.cli("host", "join", host, "--timeout", 5).returncode == 0, 20)
        elif kind == "copy":
            c.copy_disk(stock)
        elif kind == "reboot":
            self.reboot([stock])
        elif kind == "reboot-under-clients":
            self.reboot([host], survivors=True)
        elif kind in ("old-disk", "empty-disk"):
            self.reboot([host if self.single else stock], kind[:-5])
        elif kind == "swap-disk":  # Its memory stays.
            name = host if self.single else stock
            c.kill(name)
            dice.choice([c.old_disk, c.empty_disk])(name)
            c.start(name)
            self.unproved.add(name)
        elif kind == "blackout":
            names = [each for each in c.members if each != self.witness or self.single]
            dice.shuffle(names)
            self.reboot(names, None if self.single else dice.choice([None, "old", "empty"]), dice.random() < 0.4)
        elif kind == "two-coordinators":
            first, second = dice.sample(c.coordinators, 2)
            c.kill(first)
            self.pause()
            c.kill(second)
            c.start(second)
            self.pause()
            c.start(first)
        elif kind == "storm":  # Faults that overlap, with no disk among them.
            for _ in range(dice.randrange(5, 25)):
                name, step = dice.choice(self.hosts + c.coordinators), dice.randrange(10)
                self.event("step", step, name)
                if step < 3 and (name in self.hosts or step == 0):
                    c.kill(name)
                    c.start(name)
                elif step == 3:
                    c.signal(name, signal.SIGSTOP)
                elif step == 4:
                    c.cut(dice.sample(c.members, dice.randrange(1, len(c.members))), [name])
                elif step == 5:
                    c.cut([name], dice.sample(c.members, dice.randrange(1, len(c.members))))
                elif step == 6:
                    c.heal()
                elif step == 7 and name in self.hosts and name not in self.unproved:
                    self.reboot([name])
                else:
                    for each in c.members:
                        c.signal(each, signal.SIGCONT)
                self.pause(0.01, 0.7)
            c.heal()
            for each in c.members:
                c.signal(each, signal.SIGCONT)
        elif kind == "late-relay":  # A relay sleeps on a host's records while that host loses its domain and returns.
            if pairs := [
                (each["name"], each["parent"])
                for each in c.status(host).get("hosts") or []
                if each["parent"] and each["name"] in self.hosts
            ]:
                host, relay = dice.choice(pairs)
                self.end_clients(host, ["reader"])
                with self.host_locks[host]:
                    c.signal(relay, signal.SIGSTOP)
                    time.sleep(0.04)
                    c.kill(host), c.forget(host), c.start(host)
                    time.sleep(dice.uniform(0.25, 0.4))
                    c.signal(relay, signal.SIGCONT)
                self.pause(0.3, 0.3)
                self.end_clients(host)
        elif kind.startswith("long-"):
            self.long_fault(kind[5:], c.root() or coordinator, name, host)
        elif kind == "root-and-host":
            root = c.root() or coordinator
            c.signal(root, signal.SIGSTOP)
            self.pause(0.01, 0.3)
            c.kill(host)
            c.start(host)
            self.pause(0.01, 2)
            c.signal(root, signal.SIGCONT)

    def long_fault(self, kind, root, name, host):
        """One that lasts 6 s, in which the hosts that it spares must go on getting changes accepted."""
        c, dice, spared = self.cluster, self.dice, set(self.hosts)
        away, second = dice.sample(c.coordinators, 2)
        paused = None
        if kind == "link":
            name = dice.choice([root, name])
            host = dice.choice([each for each in c.members if each != name])
            c.cut([name], [host], dice.choice([None, "7410", "7412"]))
            spared -= {name, host}
        elif kind == "cut":
            c.cut(*dice.sample([[name], c.members], 2), dice.choice([None, "7410"]))
            spared -= {name}
        elif kind == "root-from-hosts":
            c.cut([root], c.hosts)
        elif kind == "root-from-standbys":
            c.cut([root], c.coordinators, dice.choice([None, "7410", "7412"]))
        elif kind in ("etcd", "agent"):
            name = dice.choice([root, away]) if kind == "etcd" else name
            os.kill(paused := c.etcd(name) if kind == "etcd" else c.agents[name].pid, signal.SIGSTOP)
            spared -= {name}
        elif kind == "away":
            dice.choice([c.kill, c.stop])(away)
            self.pause(0.01, 2)
            if host := dice.choice([None, second]):
                c.stop(second)
                c.start(second)
            else:
                os.kill(c.etcd(second), signal.SIGKILL)
        began = now()
        self.pause(6, 6)
        self.event("held", began, sorted(spared), kind, root, name, host, away, second)
        if paused:
            with suppress(ProcessLookupError):
                os.kill(paused, signal.SIGCONT)
        c.heal()
        c.start(away)

    def draw(self, kinds, seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            yield self.dice.choice(kinds)

    def go(self, faults):
        c = self.cluster
        with c:
            c.start(*c.members)
            if not c.ready():
                raise SetupFailed("the cluster did not start")
            for name in c.members:
                c.copy_disk(name)
            operators = [
                threading.Thread(
                    target=self.operator, args=(host, next(self.ids), random.Random(self.dice.random())), daemon=True
                )
                for host in self.hosts
            ]
            for thread in operators:
                thread.start()
            self.pause(1.5, 1.5)
            for kind in faults:
                self.fault(kind)
                # No disk is lost while another coordinator is still copying what it lacks.
                if not until(
                    lambda: self.tend()
                    or c.ready(0)
                    and c.cli("rules", "apply", "-", "--wait", "--timeout", 2, input="begin\ncommit\n").returncode == 0,
                    45,
                ):
                    self.event("stuck", {name: c.status(name) for name in c.members})
                    break
                self.pause(0.2, 1.5)
            self.pause(1, 1)
            self.over = True
            for thread in operators:
                thread.join()
            for host in self.hosts:
                self.end_clients(host)
            time.sleep(1)
            for host in c.hosts:
                revision, listed = c.cli("rules", "revision", "--host", host), c.cli("rules", "list", "--host", host)
                self.event(
                    "final",
                    host,
                    *(
                        [int(revision.stdout), dump_of(listed.stdout)]
                        if not revision.returncode and not listed.returncode
                        else [None, None]
                    ),
                )
