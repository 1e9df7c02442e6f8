"""Two tables keep the room nearly full, with blocks of ever new sizes that are then mostly deleted.

Their one writer lists both, works out by the manual whether its next change fits, and notes what it is told.
The other tables' sizes are not known to it, so it stays a margin away from the end of the room. It meets a quota exactly."""
import json
import random
import re

from history.command_client import Command
from history.forgeries import middle

TABLES = OWN_TABLES = ("filled", "limited")
REMOTE = ("filler",)
QUOTA, MIB = 40_000_000, 1 << 20
HEAP, MARGIN = "160MiB", 14 * MIB
BLOCKS = [1 << power for power in range(14, 21)]  # A rule's action is the size of its block.

BY_HAND = "a change fits exactly if the manual says so"
SIZE = "a table's size follows from its rules"
KEPT = "a full table has each confirmed change"
REQUIRED = (BY_HAND, SIZE, KEPT)


def size_of(rules):
    return sum(block + 96 for block in rules.values())


def look(c):
    """Each table's revision and blocks by number, or None."""
    tables = {}
    for name in TABLES:
        if (result := c.run("rules", "list", "--json", "--table", name, *c.timed)).returncode:
            return None
        listed = json.loads(result.stdout)
        tables[name] = listed["revision"], {int(line.split()[0]): int(re.search(r"action (\d+)", line)[1]) for line in listed["rules"]}
        c.note("full-listing", name=name, revision=listed["revision"], rules=sorted(tables[name][1].items()))
    if (result := c.run("tables", "list", "--json", *c.timed)).returncode:
        return None
    for each in json.loads(result.stdout)["tables"]:
        if each["name"] in TABLES:
            if each["revision"] != tables[each["name"]][0]:
                return None
            c.note("full-size", said=each["size_bytes"], by_hand=size_of(tables[each["name"]][1]))
    return tables


def line(number, block):
    return f"{number} dst 10.1.{number >> 8}.{number & 255} action {block}"


def fill(host):
    name = random.choice(TABLES)
    c = Command(host, name, timeout=20, wait=["--wait"])
    # Old tables take room until they are freed, and must not take that of the other clients.
    if c.run("rules", "apply", "-", *c.writing, lines=["begin", "commit"]).returncode or not (tables := look(c)):
        return
    with open("room") as file:
        left = int(file.read()) - sum(size_of(rules) for other, (_, rules) in tables.items() if other != name)
    revision, rules = tables[name]
    old, block, luck = size_of(rules), random.choice(BLOCKS), random.random()
    if luck < 0.35 and len(rules) > 20:
        gone = [number for number in rules if random.random() < 0.8][:(12 * MIB) // max(rules.values())]
        after, cause = {number: each for number, each in rules.items() if number not in gone}, None
        words, lines = ["apply", "-"], ["begin", *(f"delete {number}" for number in gone), "commit"]
    else:
        most = left - old + min(old, 8 * MIB)  # for a load of over 8 MiB
        count = (most + 2 * MARGIN if luck > 0.85 else int(max(most - MARGIN, 0) * random.uniform(0.5, 1))) // (block + 96)
        if name == "limited":
            count = min(count, QUOTA // (block + 96) + random.randrange(2))
        after = dict.fromkeys(range(1, count + 1), block)
        if abs(size_of(after) - most) < MARGIN:
            return
        cause = "quota" if name == "limited" and size_of(after) > QUOTA else "room" if size_of(after) > most else None
        words, lines = ["load", "-", "--rule-bytes", block, "--if-revision", revision, "--allow-empty"], [line(*each) for each in after.items()]
    result = c.run("rules", *words, *c.writing, lines=lines)
    said = result.stdout + result.stderr
    refusal = "quota" if "quota is" in said else "room" if re.search("has (no room|room for)", said) else None
    # A load that an earlier call left undecided may have changed the other table since the listing.
    if (result.returncode == 0 or refusal) and (now := look(c)) and all(now[each][0] == tables[each][0] for each in TABLES if each != name):
        c.note("full-verdict", by_hand=cause, refusal=refusal, reason=said)
    if re.search(rf"(ok|revision) {revision + 1}$", result.stdout.strip()) and result.returncode == 0:
        c.note("full-change", name=name, revision=revision + 1, rules=sorted(after.items()))


ROLES = {"filler": fill}


def begin(run):
    for name, *options in ["filled"], ["limited", "--quota", QUOTA]:
        assert run.cluster.cli("tables", "create", name, *options, "--host", "host0", "--wait").returncode == 0
    with open("room", "w") as file:
        file.write(str(json.loads(run.cluster.cli("status", "--json", "--host", "host0").stdout)["cluster"]["table"]["room_bytes"]))


def end(run):
    for host in run.hosts:
        look(Command(host, timeout=20))


def verdicts(h):
    for each in h.seen["full-verdict"]:
        h.expect(each["by_hand"] == each["refusal"], BY_HAND, each)
    for each in h.seen["full-size"]:
        h.expect(each["said"] == each["by_hand"], SIZE, each)


def contents(h):
    confirmed = {(each["name"], each["revision"]): each["rules"] for each in h.seen["full-change"]}
    for each in h.seen["full-listing"]:
        h.expect(confirmed.setdefault((each["name"], each["revision"]), each["rules"]) == each["rules"], KEPT, each)


JUDGES = (verdicts, contents)


def forgeries(f):
    def lose_a_rule():
        listed = {(each["name"], each["revision"]) for each in f.h.seen["full-listing"]}
        changed = middle(each["revision"] for each in f.h.seen["full-change"] if each["rules"] and (each["name"], each["revision"]) in listed)
        return f.everywhere("full-change", lambda each: {"rules": each["rules"][each["revision"] == changed:]})

    return {
        BY_HAND: [lambda: f.everywhere("full-verdict", lambda each: {"refusal": None if each["refusal"] else "room"})],
        SIZE: [lambda: f.everywhere("full-size", lambda each: {"said": each["said"] + 96})],
        KEPT: [lose_a_rule],
    }
