"""The runs that check the classifier's answers, against a search of every rule in turn."""
import itertools
import json
import re
import shutil
import time
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

from .command_runs import System
from .record import Record
from .verdict import Judge

RULES, PACKETS, REPEATS = 1000, 600, 50

# Each field is a least and a greatest value. Those of the protocol differ in the bits that its mask leaves out.
Match = namedtuple("Match", "source destination source_port destination_port protocol")


def draw_match(dice):
    """From a small pool of addresses and ports, so that rules overlap and many share one pair of prefixes."""
    def prefix():
        size = 1 << 32 - dice.choice([0, 8, 16, 24, 32, 32, 32, dice.randint(1, 32), dice.randint(20, 32)])
        address = dice.choice([0, 0x0A000000, 0x0A010200, 0xC0A80000, 0xFFFFFFF0]) + dice.randrange(dice.choice([2, 16]))
        return address // size * size, address // size * size + size - 1

    def ports():
        port = dice.choice([0, 80, 1023, 1024, 65535, dice.randrange(65536)])
        return dice.choice([(port, port), (port, port), (0, 65535), tuple(sorted((port, dice.randrange(65536))))])

    return Match(prefix(), prefix(), ports(), ports(), dice.choice([(0, 255), (6, 6), (17, 17), (0, 0)] * 3 + [(0x10, 0x1F), (0x01, 0xF3)]))


def line_of(match):
    def prefix(low, high):
        return f"{'.'.join(map(str, low.to_bytes(4)))}/{32 - (high - low).bit_length()}"

    protocol, last = match.protocol
    return "@{} {} {} : {} {} : {} 0x{:02X}/0x{:02X}".format(prefix(*match.source), prefix(*match.destination), *match.source_port,
                                                             *match.destination_port, protocol, 0xFF ^ protocol ^ last)


def draw_packet(dice, match):
    """On the edges of a rule, and now and then just past one."""
    limits = (2**32, 2**32, 65536, 65536, 256)
    return [(dice.choice(field) + dice.choice([0] * 12 + [-1, 1])) % limit for field, limit in zip(match, limits)]


class Desk:
    """Two sets of rules that share about half of their lines, and packets to look up in them."""

    def __init__(self, stage):
        self.stage, dice = stage, stage.dice
        first = [draw_match(dice) for _ in range(RULES)]
        second = [match if dice.random() < 0.5 else draw_match(dice) for match in first]
        packets = [draw_packet(dice, dice.choice(first + second)) for _ in range(PACKETS)]
        (stage.folder / "inputs.json").write_text(json.dumps({"sets": [first, second], "packets": packets}))
        self.sets = [stage.folder / f"{index}.rules" for index in range(2)]
        for path, matches in zip(self.sets, (first, second)):
            if stage.plant == "wrong-priority":
                matches[:100] = matches[99::-1]
            path.write_text("".join(line_of(match) + "\n" for match in matches))
        self.trace = stage.folder / "packets.trace"
        self.trace.write_text("".join(" ".join(map(str, packet)) + "\n" for packet in packets) * REPEATS)

    def log(self, asked, result, sets):
        answers = [int(word) for word in result.stdout.split()]
        self.stage.log("answers", asked=asked, sets=sets, count=len(answers), said=result.stderr.strip(),
                       answers=sorted(set(zip(itertools.cycle(range(PACKETS)), answers))))

    def ask(self, system, sets):
        for host in system.hosts:
            self.log(host, system.command("rules", "lookup", self.trace, "--host", host), sets)

    def load(self, system, index):
        system.require("rules", "load", self.sets[index], "--wait", "--host", self.stage.dice.choice(system.hosts))


class LookupJudge(Judge):
    def __init__(self, record, folder):
        super().__init__(record)
        inputs = json.loads((folder / "inputs.json").read_text())

        def matching(matches, packet):
            return [number for number, match in enumerate(matches, 1)
                    if all(low <= value <= high for (low, high), value in zip(match, packet))
                    and packet[-1] & ~(match[-1][0] ^ match[-1][1]) == match[-1][0]]

        self.matching = [[matching(matches, packet) for packet in inputs["packets"]] for matches in inputs["sets"]]

    def check_lookups(self):
        """The answer is the first rule that matches, in one of the sets that the table may hold."""
        for entry in self.record.log["answers"]:
            self.expect(entry["count"] == PACKETS * REPEATS, lambda: f"{entry['asked']} gave {entry['count']} answers: {entry['said']}")
            for packet, answer in entry["answers"]:
                found = [self.matching[index][packet] for index in entry["sets"]]
                allowed = {numbers[0] if numbers else 0 for numbers in found}
                self.expect(answer in allowed, lambda: f"{entry['asked']} gave rule {answer} for packet {packet + 1} "
                                                       f"at {self.at(entry['time'])}, not one of {sorted(allowed)[:5]}")


def judge(folder):
    return LookupJudge(Record(folder), folder)


def start_with_small_checkpoints(system, *options):
    """For an earlier release, whose settings are only in the cluster file."""
    system.up(*options)
    system.require("down")
    settings = re.sub(r"(?m)^checkpoint_bytes.*\n", "", system.path.read_text())
    system.path.write_text("checkpoint_bytes = 100000\n" + settings)
    system.up()


def loads(stage):
    """`classify`; then lookups while two sets are loaded in turn, and after a host's disk is wiped and all power fails."""
    desk = Desk(stage)
    for index, path in enumerate(desk.sets):
        desk.log("classify", stage.command("classify", path, desk.trace), [index])
    with System(stage) as system, ThreadPoolExecutor(1) as pool:
        system.up("--hosts", 2)
        system.require("settings", "set", "checkpoint_bytes", "100000")
        desk.load(system, 0)

        def keep_loading():
            for index in [1, 0] * 20:
                desk.load(system, index)

        loader = pool.submit(keep_loading)
        while not loader.done():
            desk.ask(system, [0, 1])
        loader.result()
        desk.ask(system, [0])
        system.power_off(["host1"])
        shutil.rmtree(system.file.disk_of("host1"))
        system.up()
        system.require("host", "fence", "host1")
        desk.ask(system, [0])
        desk.load(system, 1)
        system.power_off(list(system.file.members))
        system.up()
        desk.ask(system, [1])


def upgrade(stage):
    """An earlier release writes checkpoints and a log, alone and as a cluster, and loses power or only its agents.
    This one takes over what is left, after the steps of docs/reference/earlier-releases.md."""
    desk, build = Desk(stage), stage.build
    stage.build = stage.earlier
    release = tuple(map(int, re.search(r"(\d+)\.(\d+)", stage.command("--version").stdout).groups()))
    for options, keeps_memory in itertools.product(((), ("--hosts", 2)), (False, True)):
        with System(stage) as system:
            stage.build = stage.earlier
            start_with_small_checkpoints(system, *options)
            for index in [0, 1] * 6:
                desk.load(system, index)
            time.sleep(1)
            desk.load(system, 0)
            accepted = system.status("host0")["local"]["accepted"] if release <= (0, 5) and not options else None
            (system.kill_agents if keeps_memory else system.power_off)(list(system.file.members))
            stage.build = build
            if accepted is not None:
                (system.file.disk_of("coordinator0") / "log.sqlite-accepted").write_text(f"{accepted}\n")
            for index in (0, 1):
                system.up()
                if index == 0 and release <= (0, 6) and not keeps_memory:
                    # The machine has not really rebooted, so these domains were removed by hand.
                    for host in system.hosts:
                        system.require("host", "fence", host)
                desk.ask(system, [index])
                desk.load(system, 1)
                system.require("down")
        system.path.unlink(missing_ok=True)
