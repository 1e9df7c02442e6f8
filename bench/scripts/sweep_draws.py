"""The workloads that the sweep draws, and how each is measured on one `gracetree` program."""
import hashlib
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from ipaddress import IPv4Network
from pathlib import Path
from random import Random
from typing import NamedTuple

LIMIT_SECONDS = 60


class Outcome(NamedTuple):
    costs: dict[str, float]  # lower is better
    answers: str = ""  # a digest, which must be the same for every program


def output_of(program: Path, *arguments: object) -> bytes:
    return subprocess.run([program, *map(str, arguments)], capture_output=True, check=True, timeout=LIMIT_SECONDS).stdout


class ReadersDraw:
    """Readers and writers of `gracetree run`, with or without agents."""

    def __init__(self, random: Random, folder: Path) -> None:
        cores = len(os.sched_getaffinity(0))
        hosts = random.choice([1, 1, 1, 2])
        machine = {"hosts": hosts, "processors": max(2, int(cores * random.choice([0.25, 0.75, 8, 128]))),
                   "writers": random.choice([1, 1, 2, 4])}
        table = {"size": random.choice(["2MB", "30MB", "300MB"]), "rule_bytes": random.choice([64, 256, [64, 4096]])}
        phase = {"idle_fraction": random.choice([0, 0, 0.5, 0.75]), "idle_churn": random.choice([0, 200]),
                 "burst": random.choice([1, 32, 256]), "reads_per_second": random.choice(["max", 2_000_000]),
                 "read_skew": random.choice([0, 0.99]), "replaces_per_second": random.choice([500, 50_000, 200_000]),
                 "replace_match_fraction": random.choice([0, 0.5]), "reader_replace_fraction": random.choice([0, 0, 0.5, 1])}
        self.name = " ".join(f"{key}={value}" for key, value in (machine | table | phase).items())
        sections: list[tuple[str, dict]] = [("[machine]", machine), ("[table]", table), ("[[phase]]", phase | {"duration": "1s"}),
                                            ("[[phase]]", {"duration": "2s"})]
        self.file = folder / "workload.toml"
        self.file.write_text("".join(heading + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
                                     for heading, keys in sections))

    def measure(self, program: Path) -> Outcome:
        phase = json.loads(output_of(program, "run", self.file, "--check", "inline", "--json"))["phases"][-1]
        frees = phase["retire_to_free_us"]
        return Outcome({"read ns": 1e9 / phase["reads_per_second"], "free p50 us": frees["p50"], "free p99 us": frees["p99"]})


class Match(NamedTuple):
    source: IPv4Network
    destination: IPv4Network
    ports: tuple[int, int]

    def __str__(self) -> str:
        return f"@{self.source} {self.destination} 0 : 65535 {self.ports[0]} : {self.ports[1]} 0x06/0xFF"

    def packet(self) -> str:
        return f"{int(self.source[-1])} {int(self.destination[0])} 999 {self.ports[1]} 6"


def network(random: Random, lengths: list[int], varied_bits: int = 32) -> IPv4Network:
    return IPv4Network((10 << 24 ^ random.getrandbits(varied_bits), random.choice(lengths)), strict=False)


def ports(random: Random, widths: list[int]) -> tuple[int, int]:
    low = random.randrange(65536)
    return low, min(65535, low + random.choice(widths))


SHAPES: dict[str, Callable[[Random], Match]] = {
    "exact": lambda random: Match(network(random, [32]), network(random, [32]), ports(random, [0])),
    "block-list": lambda random: Match(network(random, [32, 32, 24, 20]), network(random, [0]), (0, 65535)),
    "prefixes": lambda random: Match(network(random, [0, 16, 24, 28, 32], 22), network(random, [20, 24, 32], 20), ports(random, [0])),
    "ranges": lambda random: Match(network(random, [0, 16, 24], 24), network(random, [24, 32], 20), ports(random, [0, 9, 999, 9999])),
}
NUMBERINGS: dict[str, Callable[[Random, int], list[int]]] = {
    "dense": lambda random, count: list(range(1, count + 1)),
    "stepped": lambda random, count: [1024 * index for index in range(1, count + 1)],
    "blocks": lambda random, count: [index // 100 * 100_000 + index % 100 + 1 for index in range(count)],
    "sparse": lambda random, count: sorted(random.sample(range(1, 1 << 31), count)),
}


class CommandsDraw:
    """An operator's commands on `gracetree up`: a load, streams of edits, lookups and a list."""

    EDITS = 100_000

    def __init__(self, random: Random, folder: Path) -> None:
        shape, numbering = random.choice(list(SHAPES)), random.choice(list(NUMBERINGS))
        count, writers = random.choice([1_000, 30_000, 300_000]), random.choice([1, 1, 4])
        kind = random.choice(["actions", "matches", "inserts", "groups"])
        self.name = f"rules={count} shape={shape} numbering={numbering} edits={kind} writers={writers}"
        self.folder = folder
        rules = {number: SHAPES[shape](random) for number in NUMBERINGS[numbering](random, count)}
        (folder / "rules").write_text("".join(f"{number} {match} action 1\n" for number, match in rules.items()))
        (folder / "trace").write_text("".join(f"{match.packet()}\n" for match in random.choices(list(rules.values()), k=100_000)) * 5)

        def edits(numbers: list[int]) -> Iterator[str]:
            for _ in range(self.EDITS // writers // 100):
                chosen = random.sample(numbers, 50 if kind == "inserts" else 100)
                yield from ["begin"] if kind == "groups" else []
                yield from [f"delete {number}" for number in chosen] if kind == "inserts" else []
                for number in chosen:
                    match = "" if kind == "actions" else SHAPES[shape](random)
                    yield f"{'insert' if kind == 'inserts' else 'replace'} {number} {match} action {random.randrange(1000)}"
                yield from ["commit"] if kind == "groups" else []

        # Each writer has rules of its own, so the last table does not depend on their order.
        self.streams = [folder / f"edits{writer}" for writer in range(writers)]
        for writer, stream in enumerate(self.streams):
            stream.write_text("\n".join(edits(list(rules)[writer::writers])) + "\n")

    def measure(self, program: Path) -> Outcome:
        cluster = ("--cluster", self.folder / "cluster.toml")
        costs = {}

        def timed(command: str, *argument_lists: list[object]) -> bytes:
            began = time.monotonic()
            with ThreadPoolExecutor(len(argument_lists)) as pool:
                output = b"".join(pool.map(lambda arguments: output_of(program, "rules", command, *arguments, *cluster), argument_lists))
            costs[f"{command} ms"] = 1e3 * (time.monotonic() - began)
            return output

        try:
            output_of(program, "up", *cluster)
            timed("load", [self.folder / "rules", "--wait"])
            timed("apply", *([stream, "--wait"] for stream in self.streams))
            answers = timed("lookup", [self.folder / "trace"]) + timed("list", [])
        finally:
            subprocess.run([program, "down", "--erase", *cluster], capture_output=True)
        return Outcome(costs, hashlib.sha256(answers).hexdigest())
