#!/usr/bin/python3
"""A cluster with random tables, quotas, sets, labels, rollouts and placements is backed up, and restored again and again while the
command and the members are killed. Each finished restore must give what was written."""
import json
import random
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field

from play import SECONDS, SEED
from rig.core import gt, main, rule_lines
from rig.members import write_cluster
from rig.system import stop

dice = random.Random(SEED)
HOSTS = "host0", "host1", "host2"
LABELS = {"host0": ["ring=a"], "host1": ["ring=b", "role=edge"], "host2": ["role=edge"]}
PICKS = {"name=host0": {"host0"}, "name=host2": {"host2"}, "ring=a": {"host0"}, "ring=b": {"host1"}, "role=edge": {"host1", "host2"}}
PASSING = 1_000_000  # Rules from this number on expire, a few every second for as long as the play lasts.


@dataclass
class Table:
    stable: dict = field(default_factory=dict)  # each lasting rule's action
    staged: dict | None = None
    staged_on: list = field(default_factory=list)
    placed_on: list = field(default_factory=list)
    quota: int | None = None
    revision: int = 0
    has_deadlines: bool = False

    def holders(self):
        return sorted(PICKS[self.placed_on[0]]) if self.placed_on else HOSTS

    def rules_of(self, host):
        return self.staged if any(host in PICKS[each] for each in self.staged_on) else self.stable


def ask(*words, ok=True, **options):
    return gt(*words, "--timeout", 60, ok=ok, show=False, **options)


def policy(table):
    rules = {number: dice.randrange(1, 10**6) for number in range(1, dice.choice([3, 50, 2000, 17_000]))}
    lines = [f"{n} dst 10.0.{n >> 8}.{n & 255} action {action}" + dice.choice(["", "", " src @feed", ' comment "c"']) * (n < 40)
             for n, action in rules.items()]
    lines += [f"{PASSING + n} dst 11.0.{n >> 8}.{n & 255} action 1 expires-in {20_000 + 70 * n}ms"
              for n in range(int(SECONDS * 20) * table.has_deadlines)]
    return rules, "".join(line.replace(" src @feed", "").replace(" action", " src @feed action", "@feed" in line) + "\n" for line in lines)


def make(name):
    table = Table(has_deadlines=dice.random() < 0.3, quota=dice.choice([None, 10**7]))
    table.placed_on = [dice.choice(sorted(PICKS))] * (name != "main" and dice.random() < 0.5)
    if name != "main":
        ask("tables", "create", name, *["--on", *table.placed_on] * len(table.placed_on), "--wait")
    there = "--host", table.holders()[0]
    if table.quota:
        ask("tables", "set", name, "--quota", table.quota, *there)

    def change(*words, **options):
        ask("rules", *words, "--table", name, *there, "--wait", **options)
        table.revision += 1

    if dice.random() < 0.85:
        table.stable, text = policy(table)
        change("load", "-", stdin=text)
    if dice.random() < 0.6:
        table.staged, text = policy(table)
        table.staged_on = dice.sample(sorted(PICKS), dice.randint(1, 3))
        table.staged_on.sort(key=lambda each: PICKS[each].isdisjoint(table.holders()))
        table.staged_on[0] = table.staged_on[0] if PICKS[table.staged_on[0]] & set(table.holders()) else table.placed_on[0]
        table.staged_on = [each for each in dict.fromkeys(table.staged_on) if PICKS[each] & set(table.holders())]
        change("load", "-", "--stage", table.staged_on[0], stdin=text)
        for selector in table.staged_on[1:]:
            change("rollout", "widen", selector)
    for number in range(500_000, 500_000 + dice.choice([0, 0, 3])):
        change("insert", number, "dst 12.0.0.1", "--action", number)
        for side in (table.stable, *[table.staged] * bool(table.staged_on)):
            side[number] = number
    return table


def lasting_rules(*words):
    lines = rule_lines(ask("rules", "list", *words).stdout)
    rules = {int(line.split()[0]): int(line.partition(" action ")[2].split()[0]) for line in lines}
    return {number: action for number, action in rules.items() if number < PASSING}


def differences(tables, feed):
    """Between what was written and what every host has."""
    ask("rules", "apply", "-", "--wait", stdin="begin\ncommit\n")
    for host in HOSTS:
        said = json.loads(ask("tables", "list", "--json", "--host", host).stdout)
        listed = {each["name"]: each for each in said["tables"]}
        if said["unfinished_restore"] or listed.keys() != tables.keys():
            yield f"{host} lists {said}"
            continue
        if set(json.loads(ask("sets", "show", "feed", "--json", "--host", host).stdout)["entries"]) != feed:
            yield f"{host} has another set"
        for name, table in tables.items():
            own = listed[name]
            if host not in table.holders():
                if own["held"]:
                    yield f"{host} holds {name}"
                continue
            has_revision = own["revision"] >= table.revision if table.has_deadlines else own["revision"] == table.revision
            if (own["staged_on"], own["placed_on"], own["quota_bytes"], has_revision) != (table.staged_on, table.placed_on, table.quota, True):
                yield f"{host} lists {own}, for revision {table.revision} staged on {table.staged_on} and placed on {table.placed_on}"
            elif lasting_rules("--table", name, "--host", host) != table.rules_of(host):
                yield f"{host} has other rules in {name}"
            elif table.staged_on and [lasting_rules("--table", name, "--host", host, "--side", side) for side in ("stable", "staged")] != [
                    table.stable, table.staged]:
                yield f"{host} has other sides of {name}"


def start():
    write_cluster(len(HOSTS), coordinators := dice.choice([1, 1, 3]), heap_bytes=512 << 20, reclaim=dice.choice(["cluster", "host"]))
    gt("up", show=False)
    return [*HOSTS, *(f"coordinator{n}" for n in range(coordinators))]


def is_unfinished():
    return json.loads(ask("tables", "list", "--json").stdout)["unfinished_restore"]


def restore(members, seconds, counts):
    """With `seconds`, the command or a member is killed within that time. Returns what is wrong with the command's end."""
    words = ["gracetree", "restore", "backup", "--host", dice.choice(HOSTS), "--timeout", "20"]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as command:
        if seconds:
            time.sleep(dice.uniform(0, seconds))
            if dice.random() < 0.3:
                stop(dice.choice(members), signal.SIGKILL)
                gt("up", show=False)
            else:
                command.kill()
        said = command.communicate()[1]
    print(f"restore, with a kill within {seconds:.2f} s -> {command.returncode} {said.strip()}")
    counts["runs that were cut short"] += command.returncode != 0
    return command.returncode, said


def case():
    start()
    for host, labels in LABELS.items():
        ask("host", "label", host, *labels)
    feed = {f"192.0.{n}.0/24" for n in dice.sample(range(256), 50)}
    ask("sets", "create", "feed")
    ask("sets", "add", "feed", *feed)
    tables = {name: make(name) for name in ("main", *(f"t{n}" for n in range(dice.randint(5, 9))))}
    if wrong := list(differences(tables, feed)):
        return False, f"before the backup, {wrong[:3]}"
    ask("backup", "create", "backup")
    counts, took, end = Counter(), 0, time.monotonic() + SECONDS
    while time.monotonic() < end:
        gt("down", "--erase", show=False)
        members, began = start(), time.monotonic()
        for kills_left in reversed(range(dice.randint(2, 5) if took else 1)):
            code, said = restore(members, took * bool(kills_left), counts)
            has_ended = lambda: not is_unfinished() and len(json.loads(ask("tables", "list", "--json").stdout)["tables"]) > 1
            if code == 0 or has_ended():
                break
            # The killed command's last load may still take effect beside this one's.
            if not kills_left and "run the restore again" in said:
                code, said = restore(members, 0, counts)
            if code and (not kills_left or "already has data" in said):
                return False, f"restore {counts['restores']} cannot be finished: {said}"
        took = took or time.monotonic() - began
        counts["restores"] += 1
        if wrong := list(differences(tables, feed)):
            return False, f"after restore {counts['restores']}, {wrong[:3]}"
    return True, str(dict(counts))


main(case)
