"""The audit for real machines, played on one. Its record is then rewritten as if each member had had a bad clock."""
import json
import socket
import time
from pathlib import Path

from .clocks import DRIFT, PROBE, read_probes
from .machine import ClusterFile, Machine
from .real_machines import DRAIN, FleetJudge
from .record import EVENT, HEADER, SECOND
from .stage import Stuck

AUDIT = Path(__file__).resolve().parent.parent
LOAD = 12  # seconds
MILLISECOND = SECOND // 1000


def rewrite(folder, bend, delays, deaf):
    """Passes every time through `bend`, slows the probes by `delays` out and back, and loses those in the span `deaf`."""
    probes = [(bend(sent - delays[0]), there, bend(answered + delays[1]))
              for sent, there, answered in read_probes(folder / "probes") if not deaf[0] < sent < deaf[1]]
    (folder / "probes").write_bytes(b"".join(PROBE.pack(*probe) for probe in probes))
    entries = map(json.loads, (folder / "log.jsonl").read_text().splitlines())
    (folder / "log.jsonl").write_text("".join(json.dumps(entry | {"time": bend(entry["time"])}) + "\n" for entry in entries))
    for path in folder.glob("*.events"):
        with open(path, "rb") as file:
            count, last_alive, *closed_sections = HEADER.unpack(file.read(HEADER.size))
            events = EVENT.iter_unpack(file.read(count * EVENT.size))
        path.write_bytes(HEADER.pack(count, bend(last_alive), *closed_sections) + b"".join(
            EVENT.pack(label, thread, bend(begin), end and bend(end), *values) for label, thread, begin, end, *values in events))


def spoil_clock(stage, folder, began):
    """Up to a day's offset, nearly the greatest drift, a path that is slow one way, and 4 s with no answer."""
    dice = stage.dice
    offset, rate = dice.randrange(86_400 * SECOND), dice.choice([-0.9, 0.9]) * DRIFT
    planted = stage.plant if folder.parent.name == "host1" else ""
    jump = 330 * MILLISECOND * (planted == "jumping-clock")
    delays = dice.sample([0, (100 if planted == "distant-witness" else 8) * MILLISECOND], 2)
    deaf_from = began + dice.randrange(SECOND, LOAD * SECOND // 2)

    def bend(true):
        return true + offset + round(rate * (true - began)) + jump * (true > began + LOAD * SECOND // 2)

    rewrite(folder, bend, delays, (deaf_from, deaf_from + 4 * SECOND))


def judge(folder):
    return FleetJudge(folder / "records")


def skewed(stage):
    """No section lasts over 60 ms, and the first host has no readers, so only clocks can show that it freed early."""
    path, records = stage.folder / "cluster.toml", stage.folder / "records"
    stage.start_client("gracetree-audit-cluster", role="setup", cluster=str(path), hosts=3, fanout=2, retired_limit=10**9,
                       checkpoint_bytes=1 << 20).reap()
    cluster = ClusterFile(path)
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as spare:
        spare.bind(("127.0.0.1", 0))
        witness = "{}:{}".format(*spare.getsockname())
    began, until = time.monotonic_ns(), time.time() + LOAD
    try:
        stage.start_program(AUDIT / "witness", records, "serve", witness, role="witness")
        directors = [stage.start_program(AUDIT / "machine", stage.build, path, name, records / name, "--witness", witness,
                                         "--until", until, "--plant", stage.plant, "--readers", 3 * (name != "host0"),
                                         role="director") for name in cluster.members]
        for director in directors:
            director.reap(LOAD + DRAIN + 60)
            if director.child.returncode != 0:
                raise Stuck(f"p{director.id} ended with status {director.child.returncode}")
    finally:
        stage.kill_all()
        for name in cluster.members:
            Machine(stage, cluster, name).lose_memory()
    for folder in sorted(records.glob("*/start*")):
        spoil_clock(stage, folder, began)
