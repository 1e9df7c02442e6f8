#!/usr/bin/python3
"""tables.py FORM: edits, loads, rollouts and moves of tables that each have one writer, so that every state is known.

  full  four tables fill the room with blocks of ever new sizes and leave holes, so that members must move rules under their readers
  many  nearly 10,000 tables

Members fail meanwhile. The readers' bursts, every host's last tables, the history and a killed restore are compared with those states."""
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from play import SECONDS, SEED

from history.faults import Faults
from history.load import Run
from history.record import APPLIED, FOLDER, REFUSED, UNKNOWN, entries_of
from rig.core import HERE, build, finish, gt, need, rule_lines, until
from rig.network import Cluster

IS_FULL = sys.argv[1] == "full"
FAULTS = """kill kill stop kill-often kill-often pause cut cut-some leave reboot reboot old-disk empty-disk swap-disk blackout root-and-host away
    hand-over two-coordinators kill-etcd pause-client calm calm calm""".split()
HOSTS = "host0", "host1", "host2"
NO_ROOM, OTHER_REVISION, NO_TABLE, TABLE_EXISTS, TOO_MANY, NOT_HELD = 5, 6, 9, 10, 11, 21  # of Rejection
MIB, BURST, PATIENCE = 1 << 20, 256, 150
counts, actions = Counter(), itertools.count(1)


def broken(*what):
    for name in run.cluster.members:
        print(name, *Path(f"{name}.log").read_text(errors="replace").splitlines()[-6:], sep="\n    ")
    print(*(line for line in (FOLDER / "events").read_text().splitlines() if '"fault"' in line), sep="\n")
    finish(1, f"BUG: seed {SEED}: " + " ".join(str(each)[:700] for each in what))


def expect(holds, promise, *what):
    counts[promise] += 1
    if not holds:
        broken(promise + ":", *what)


def digest(rules, numbers=None):
    return sum((rules[number][0] + 1) * (2 * number + 1) % 1_000_000_007 for number in numbers or rules if number in rules)


@dataclass
class Change:
    op: str
    rules: dict = field(default_factory=dict)  # each number's action, or 0 to delete it
    block: int = 512
    stage: str | None = None  # a host


@dataclass
class Table:
    name: str
    holders: tuple = HOSTS
    stable: dict = field(default_factory=dict)  # each number's action and block
    staged: dict | None = None
    staged_on: str | None = None
    changes: list = field(default_factory=list)

    def sides(self):
        return [side for side in (self.stable, self.staged) if side is not None]

    def rules_of(self, host):
        return self.staged if host == self.staged_on else self.stable

    def size(self):
        return sum(block + 96 for side in self.sides() for _, block in side.values())

    def make(self, change):
        self.changes.append(change)
        rules = {number: (action, change.block) for number, action in change.rules.items()}
        if change.stage:
            self.staged, self.staged_on = rules, change.stage
        elif change.op in ("load", "promote", "abort"):
            self.stable, self.staged, self.staged_on = {"load": rules, "promote": self.staged, "abort": self.stable}[change.op], None, None
        else:
            for side, (number, rule) in itertools.product(self.sides(), rules.items()):
                side.update({number: rule}) if rule[0] else side.pop(number)

    def states(self):
        """Gives one object again and again, at each revision in turn."""
        yield (past := Table(self.name))
        for change in self.changes:
            past.make(change)
            yield past


class Writer:
    def __init__(self, seed):
        self.dice, self.tables = random.Random(seed), []

    def ask(self, hosts, *words):
        try:
            probe = run.probe_of(self, self.dice.choice(hosts))
            print(*words, file=probe.stdin, flush=True)
            return json.loads(probe.stdout.readline())
        except (OSError, ValueError) as error:
            return {"effect": UNKNOWN, "reason": str(error)}

    def until(self, test, hosts, *words):
        said = []
        if not until(lambda: said.append(self.ask(hosts, *words)) or test(said[-1]), PATIENCE, step=0.2):
            broken("the cluster recovers:", words[:5], said[-3:])
        return said[-1]

    @staticmethod
    def words_of(table, change):
        selector = f"name={change.stage}" if change.stage else "-"
        return change.op, table.name, len(table.changes), selector, change.block, *itertools.chain(*sorted(change.rules.items()))

    def settle(self, table, change):
        """Every change is for one revision. So once a rival has that revision, or has been refused for it, the unknown one is decided."""
        rival = Change("replace" if 1 in table.stable else "insert", {1: next(actions)}, table.stable.get(1, (0, 512))[1])
        is_decided = lambda said: said["effect"] == APPLIED or said.get("rejection") == OTHER_REVISION
        self.until(is_decided, table.holders, *self.words_of(table, rival))
        listed = self.until(lambda said: said["effect"] == APPLIED, table.holders, "list", table.name, 0, "-", 0)
        for each in rival, change:
            (after := Table("", stable=dict(table.stable), staged=table.staged and dict(table.staged))).make(each)
            if (listed["revision"], listed["sum"]) == (len(table.changes) + 1, digest(after.stable)):
                return table.make(each)
        broken("an unknown change takes effect once or not at all:", table.name, change.op, len(table.changes), listed)

    def change(self, table, change):
        said, before = self.ask(table.holders, *self.words_of(table, change)), table.size()
        counts[f"{change.op} {said['effect']}" + " for room" * (said.get("rejection") == NO_ROOM)] += 1
        if said["effect"] == UNKNOWN:
            self.settle(table, change)
        elif said["effect"] == APPLIED:
            table.make(change)
            expect(said["revision"] == len(table.changes), "a change has the next revision", table.name, said)
            if IS_FULL and table.size() > max(before, 32 << 10):
                expect(sum(each.size() for each in self.tables) <= run.room, "the tables keep to the room", table.name, said)
        else:
            may_grow = change.op == "load" or any(action and change.block > table.stable.get(number, (0, 0))[1] or table.staged and action
                                                  for number, action in change.rules.items())
            # A holder that has rebooted, or was away during a move, has yet to fetch the table.
            causes = 0, NOT_HELD, *[NO_ROOM] * (may_grow and IS_FULL), *[TOO_MANY] * bool(change.stage and not IS_FULL)
            expect(said["rejection"] in causes, "a refusal has a cause", table.name, change.op, len(table.changes), said)
        return said["effect"] != REFUSED

    def create(self, name, is_placed):
        table = Table(name, (self.dice.choice(HOSTS),) if is_placed else HOSTS)
        is_there = lambda said: said["effect"] == APPLIED or said.get("rejection") == TABLE_EXISTS
        selector = f"name={table.holders[0]}" if is_placed else "-"
        if self.until(is_there, table.holders, "create", name, 0, selector, 0)["effect"] != APPLIED and is_placed:
            self.place(table, *table.holders)  # This waits until the host has it.
        self.tables.append(table)
        return table

    def place(self, table, host):
        self.until(lambda said: said["effect"] == APPLIED, HOSTS, "place", table.name, 0, f"name={host}", 0)
        table.holders = (host,)
        counts["placements"] += 1

    def fresh(self, numbers):
        return {number: next(actions) for number in numbers}

    def load(self, table, count, block, stage=None):
        self.change(table, Change("load", self.fresh(range(1, 2 + count)), block, stage))

    def arrange(self, table, count, block):
        """A load, a step of a rollout, or a move."""
        luck = self.dice.random()
        if len(table.holders) == 1 and luck < 0.4:
            self.place(table, self.dice.choice(HOSTS))
        elif table.staged:
            self.change(table, Change(self.dice.choice(["promote", "abort"])))
        else:
            stages = table.name != "main" and 1 in table.stable and luck < 0.8
            self.load(table, count, block, self.dice.choice(table.holders) if stages else None)

    def edit(self, table, op, count, block):
        common = sorted(set.intersection(*map(set, table.sides())) - {1})
        unused = (number for number in itertools.count(1) if not any(number in side for side in table.sides()))
        numbers = list(itertools.islice(unused, count)) if op == "insert" else self.dice.sample(common, min(count, len(common)))
        return numbers and self.change(table, Change(op, dict.fromkeys(numbers, 0) if op == "erase" else self.fresh(numbers), block))

    def scatter(self):
        """Fills the room with one size of block, and then deletes most rules at random, which empties no span."""
        block = 1 << self.dice.randrange(11, 17)
        for count in 4 * MIB // block, MIB // block:
            while not run.is_over and self.edit(self.dice.choice(self.tables), "insert", count, block):
                pass
        for table in self.tables:
            self.edit(table, "replace", 32, block)
            if self.dice.random() < 0.15:
                self.arrange(table, 4 * MIB // block, block)
            wanted = table.size() // 5
            while not run.is_over and table.size() > wanted and self.edit(table, "erase", 3 * MIB // block // 2, block):
                pass
        self.arrange(self.dice.choice(self.tables[1:]), 2 * MIB // block, block)

    def churn(self):
        table, luck = self.dice.choice(self.tables[: self.dice.choice([8, None])]), self.dice.random()
        if luck < 0.03:
            is_gone = lambda said: said["effect"] == APPLIED or said.get("rejection") == NO_TABLE
            self.until(is_gone, table.holders, "delete", table.name, 0, "-", 0)
            self.tables.remove(table)
            run.deleted.append(table)
            self.load(self.create(f"t{next(actions):07}", self.dice.random() < 0.3), 3, 512)
        elif luck < 0.2 and (table.staged or table in self.tables[:8]):
            self.arrange(table, self.dice.choice([3, 300]), 512)
        else:
            self.edit(table, self.dice.choice(["insert", "replace", "replace", "erase"]), self.dice.randint(1, 3), 512)

    def begin(self, index):
        if IS_FULL:
            self.tables.append(Table("main"))
        for number in range(3 if IS_FULL else 1240):  # Loads go one at a time, and would take minutes.
            table = self.create(f"a{number:04}-{index}", number % (3 if IS_FULL else 7) == 0)
            if number < 8 or number % 4 == 0:
                self.edit(table, "insert", 4, 512)

    def work(self):
        try:
            while not run.is_over:
                self.scatter() if IS_FULL else self.churn()
        except Exception:
            sys.excepthook(*sys.exc_info())


class Play(Run):
    """The recorded history's cluster and faults, with other clients and no witness."""

    def __init__(self):
        self.program, self.probes, self.lock, self.is_over, self.deleted = build(f"{HERE}/probe.cpp"), {}, threading.Lock(), False, []
        rig = lambda *words, heap, **settings: Cluster(*words, heap="160MiB" if IS_FULL else heap, **settings)
        super().__init__("", SEED, False, len(HOSTS) - 1, False, rig=rig, retired_limit_bytes=20 * MIB, early_checkpoint_bytes=MIB)
        self.cluster.programs.clear()
        self.hosts, self.mortals = list(HOSTS), self.cluster.members

    def roles_on(self, host):
        return ["reader"] * bool(host)

    def start_client(self, role, host):
        with open(FOLDER / f"{host}-{next(self.ids)}", "a") as out, open("clients.log", "a") as log:
            return subprocess.Popen([self.program, "read", host, str(self.dice.getrandbits(32))], stdout=out, stderr=log, start_new_session=True)

    def probe_of(self, writer, host):
        with self.lock:
            if (probe := self.probes.get((writer, host))) and probe.poll() not in (None, -signal.SIGKILL):
                broken("nothing crashes: a writer ended with", probe.returncode)
            if host in self.down:
                raise OSError("the host is down")
            if not probe or probe.returncode:
                words = [self.program, "write", host]
                probe = self.probes[writer, host] = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            return probe

    def end_clients(self, host, role=None):
        with self.lock:
            for probe in (probe for (_, own), probe in self.probes.items() if own == host):
                probe.kill()
                probe.wait()
        super().end_clients(host, role)

    def settle(self):
        if not until(self.is_settled, PATIENCE):
            broken("the cluster recovers:", *((name, self.cluster.status(name).get("local")) for name in self.mortals))


def judge_bursts(tables):
    bursts = defaultdict(lambda: defaultdict(list))
    for file in FOLDER.glob("host*"):
        floors = Counter()
        for burst in entries_of(file.read_text()):
            burst["host"] = file.name.partition("-")[0]
            expect(burst["sound"], "rules stay unchanged", burst)
            expect(burst["low"] >= floors[burst["table"]], "a reader never goes back", burst)
            floors[burst["table"]] = burst["high"]
            counts["rules that were seen to move"] += burst["moved"]
            for revision in range(burst["low"], burst["high"] + 2):  # Lookups see a change just before the revision counts it.
                bursts[burst["table"]][revision].append(burst)
    for table in (table for table in tables if table.name in bursts):
        for revision, state in enumerate(table.states()):
            for burst in bursts[table.name].get(revision, ()):
                if burst["sum"] == digest(state.rules_of(burst["host"]), range(burst["first"], burst["first"] + BURST)):
                    burst["fits"] = True
    for burst in (burst for own in bursts.values() for revision, some in own.items() for burst in some if burst["low"] == revision):
        expect(burst.get("fits"), "a burst is of its side at one revision", burst)


def judge_hosts(tables, promise):
    for host in HOSTS:
        def differences():
            dumped = subprocess.run([run.program, "dump", host], capture_output=True, text=True).stdout
            found = {each["name"]: each["held"] and (each["revision"], each["sum"], each["staged_on"]) for each in entries_of(dumped)}
            state_of = lambda table: (len(table.changes), digest(table.rules_of(host)), [f"name={table.staged_on}"] * bool(table.staged))
            wanted = {each.name: host in each.holders and state_of(each) for each in tables}
            return [(name, found.get(name), wanted.get(name)) for name in found | wanted if found.get(name) != wanted.get(name)]

        # A host that was away fetches its placed tables after it has joined.
        expect(until(lambda: not differences(), 60, step=1), promise, host, differences()[:5])


def on_host0(*words):
    program, *inside = run.cluster.inside("host0")
    return gt(*inside, "gracetree", *words, "--host", "host0", "--timeout", 60, program=program, show=False, ok=False)


def judge_history(tables):
    for table in run.dice.sample([table for table in tables if len(table.changes) > 2], 3):
        state = next(itertools.islice(table.states(), revision := run.dice.randint(1, len(table.changes)), None))
        listed = on_host0("rules", "list", "--table", table.name, "--at-revision", revision)
        rules = {int(line.split()[0]): [int(line.partition(" action ")[2].split()[0])] for line in rule_lines(listed.stdout)}
        expect(digest(rules) == digest(state.stable) and not listed.returncode, "a list at a revision", table.name, revision, listed.stderr)


def judge_restore(tables):
    os.mkdir("restored")
    os.environ["GRACETREE_CLUSTER"] = os.path.abspath("restored/cluster.toml")
    gt("up", "--hosts", len(HOSTS), "--heap", "256MiB" if IS_FULL else "2GB", show=False)
    words, is_begun = ["restore", "backup", "--timeout", "60"], lambda: "A restore is unfinished" in gt("tables", "list", show=False).stdout
    with subprocess.Popen(["gracetree", *words], stdout=subprocess.DEVNULL) as command:
        until(lambda: command.poll() is not None or is_begun(), PATIENCE, step=0.01)
        with suppress(subprocess.TimeoutExpired):
            command.wait(run.dice.uniform(0, 0.3 if IS_FULL else 3))
        command.kill()
    if is_begun():
        expect((done := gt(*words, ok=False, show=False, timeout=300)).returncode == 0, "a killed restore goes on", done.stderr)
    judge_hosts(tables, "a restore gives the tables")


run = Play()
with run.cluster as c:
    c.start(*c.members)
    need(c.ready(90), "the cluster starts")
    run.room = c.status("host0")["table"]["room_bytes"]
    for name in run.mortals:
        c.copy_disk(name)
    writers = [Writer(run.dice.getrandbits(32)) for _ in range(1 if IS_FULL else 8)]
    began = time.monotonic()
    with ThreadPoolExecutor(len(writers)) as pool:
        list(pool.map(Writer.begin, writers, itertools.count()))
    print(f"the tables were made in {time.monotonic() - began:.0f} s; {run.settings}", flush=True)
    threads = [threading.Thread(target=writer.work, daemon=True) for writer in writers]
    for thread in threads:
        thread.start()
    faults, end = Faults(run), time.monotonic() + SECONDS
    while time.monotonic() < end:
        run.pause(1, 4)
        faults.make(run.dice.choice(os.environ.get("FAULTS", "").split() or FAULTS))
        counts["faults"] += 1
        run.settle()
    run.is_over = True
    for thread in threads:
        thread.join()
    run.settle()
    for host in HOSTS:
        run.end_clients(host)
    live = [table for writer in writers for table in writer.tables] + [Table("main")] * (not IS_FULL)
    crashes = [line for line in (FOLDER / "events").read_text().splitlines() if '"crash"' in line]
    expect(not crashes, "nothing crashes", *crashes[:2])
    judge_hosts(live, "every host has its tables")
    judge_bursts(live + run.deleted)
    judge_history(live)
    expect((done := on_host0("backup", "create", "backup")).returncode == 0, "a backup is taken", done.stderr)
judge_restore(live)
need(not IS_FULL or counts["rules that were seen to move"], "the heap is tidied")
finish(0, f"right: seed {SEED}: {dict(sorted(counts.items()))}")
