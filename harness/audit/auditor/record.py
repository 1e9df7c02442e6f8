"""Reads a run's folder: the clients' events (see clients/record.hpp) and the director's log of faults."""
import json
import struct
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field

from .clocks import MeasuredClock, SameClock, read_probes
from .spans import NEVER, Spans

SECOND = 1_000_000_000
THREADS = 255
HEADER = struct.Struct(f"<{2 + 2 * THREADS}Q")
EVENT = struct.Struct("<8s7Q")

# `end` is NEVER for a call that did not return. The meaning of a to d depends on the label.
Event = namedtuple("Event", "process thread begin end a b c d")


def text(word):
    return word.to_bytes(8, "little").rstrip(b"\0").decode()


def read_events(path, process, clock=SameClock()):
    """Returns a file's events by label, the sections left open, and when the process was last seen alive."""
    with open(path, "rb") as file:
        count, last_alive, *open_sections = HEADER.unpack(file.read(HEADER.size).ljust(HEADER.size, b"\0"))
        body = file.read(count * EVENT.size)
    by_label = defaultdict(list)
    for label, thread, begin, end, a, b, c, d in EVENT.iter_unpack(body):
        if label != bytes(8):
            by_label[label].append(Event(process, thread, clock(begin), clock(end) if end else NEVER, a, b, c, d))
    left_open = [(thread, clock(open_sections[2 * thread]), open_sections[2 * thread + 1])
                 for thread in range(THREADS) if open_sections[2 * thread]]
    return {label.rstrip(b"\0").decode(): found for label, found in by_label.items()}, left_open, last_alive and clock(last_alive)


@dataclass
class Life:
    """One process, from its start to its end."""
    id: int
    about: dict
    started: int
    clock: object  # times of lives with the same one compare exactly
    ready: float = NEVER
    ended: float = NEVER  # no later than its real end
    killed: bool = False
    status: int = None
    pauses: list = field(default_factory=list)

    def paused_during(self, begin, end):
        return any(start <= end and begin <= stop for start, stop in self.pauses)

    def running_throughout(self, begin, end):
        return self.ready <= begin and end <= self.ended and not self.paused_during(begin, end)

    def running_spans(self):
        return list(Spans(self.pauses).gaps(self.ready, self.ended))


class Record:
    """Merges one or more machines' folders. One that has probes is converted to the witness's clock."""

    def __init__(self, *folders):
        self.events = defaultdict(list)
        self.log = defaultdict(list)
        self.lives = {}
        self.clocks = {}
        for folder in folders:
            self._read_folder(folder)
        # The most by which two times may be out against each other.
        self.skew = sum(sorted(clock.error for clock in self.clocks.values())[-2:])
        self.origin = min(entry["time"] for entry in self.log["begin"])
        self.finish = max(entry["time"] for entries in self.log.values() for entry in entries)

    def _read_folder(self, folder):
        entries = [json.loads(line) for line in (folder / "log.jsonl").read_text().splitlines()]
        probes = folder / "probes"
        clock = self.clocks[folder] = MeasuredClock(read_probes(probes)) if probes.exists() else SameClock()
        lives = {}
        for entry in entries:
            time = entry["time"] = clock(entry["time"])
            self.log[entry["what"]].append(entry)
            life = lives.get(entry.get("id"))
            if entry["what"] == "start":
                lives[entry["id"]] = Life(entry["id"], entry, time, clock)
            elif entry["what"] == "pause":
                life.pauses.append((time, NEVER))
            elif entry["what"] == "resume" and life.pauses:
                life.pauses[-1] = (life.pauses[-1][0], time)
            elif entry["what"] in ("kill", "quit"):
                life.ended, life.killed = min(life.ended, time), entry["what"] == "kill"
                life.pauses = [(begin, min(end, time)) for begin, end in life.pauses]
            elif entry["what"] == "exit":
                life.status = entry["status"]
        for life in lives.values():
            self._read_life(life, folder / f"{life.id}.events")
        self.lives.update(lives)

    def _read_life(self, life, path):
        life.killed |= life.status is None  # its director died with it
        if not path.exists():  # a command of the product's, or a client that was killed at once
            life.ready = life.started + SECOND if life.about.get("command") else NEVER
            life.ended = life.started if life.ended == NEVER else life.ended
            return
        events, left_open, last_alive = read_events(path, life.id, life.clock)
        for label, found in events.items():
            self.events[label] += found
        life.ready = min((event.begin for event in events.get("ready", [])), default=NEVER)
        if life.ended == NEVER:  # nobody here ended it: its machine failed, or it crashed
            life.ended = max(last_alive, life.started)
        for thread, since, mark in left_open:
            self.events["section"].append(Event(life.id, thread, since, max(since, life.ended), 0, 1, mark, 0))

    def at(self, time):
        return "never" if time == NEVER else f"{(time - self.origin) / SECOND:.6f} s"

    def span(self, event):
        return f"p{event.process}/t{event.thread} ({self.at(event.begin)} to {self.at(event.end)})"
