"""A run's record: a file of JSON lines in record/ for each client, for the witness and for the events.
An entry has a kind `k`, and a time `t` by CLOCK_MONOTONIC in ns."""
import json
import time
from pathlib import Path

from rig.core import finish

FOLDER = Path("record")
SECOND = 10**9
NEVER = 1 << 62
APPLIED, REFUSED, UNKNOWN = "applied", "refused", "unknown"


class Recorder:
    def __init__(self, name):
        self._file = open(FOLDER / name, "ab", buffering=0)

    def note(self, k, **fields):
        self._file.write(json.dumps({"k": k, "t": time.monotonic_ns(), **fields}).encode() + b"\n")


def entries_of(text):
    """A writer that is killed may leave part of a line, which its successor's first line then follows."""
    return [json.loads(line[line.rfind('{"k":'):]) for line in text.split("\n")[:-1]]


def beginning(record, steps):
    """The record as far as that many of the witness's steps can account for it."""
    ends = [at for at, each in enumerate(record["witness"], 1) if each["k"] != "edit"]
    if len(ends) <= steps:
        return record
    seen = record["witness"][: ends[steps - 1]]
    end = max(each["t"] - (each["wall"] - each["ms"] + 100) * 10**6 for each in seen if each["k"] == "record")
    stays = lambda entry: entry["t"] < end or entry["k"] in ("client", "bound", "send") and entry["t"] < seen[-1]["t"]
    return {name: [each for each in entries if stays(each) or each["k"] in ("begin", "crash", "stuck")]
            for name, entries in record.items()} | {"witness": seen}


def read():
    """A witness that catches up from a checkpoint misses records. Then only what ended before those is kept.
    That is right only where hosts reclaim by themselves, since otherwise the log is kept for every member."""
    record = {file.name: entries_of(file.read_text()) for file in sorted(FOLDER.iterdir())}
    kinds = [entry["k"] for entry in record["witness"] if entry["k"] != "edit"]
    if "gap" not in kinds:
        return record
    if record["events"][0]["reclaim"] != "host":
        finish(1, "BUG: the witness was moved to a checkpoint, past records that the log must keep for it")
    print(f"the witness fell behind, so only {kinds.index('gap') / len(kinds):.0%} of the run is judged")
    return beginning(record, kinds.index("gap"))
