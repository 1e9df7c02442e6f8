"""What the clients of a run have in common: their random requests, and the notes that they make of them."""
import itertools
import os
import random
import time

from history.model import KEYS, MANY, match_text, time_text
from history.record import Recorder

LASTING, PASSING = ["main", "kept"], ["remade", "remade2"]
STEADY = 4  # Rules up to this keep their match and their counter. Those up to 8 are never deleted.
LARGE = 4200  # edits, whose comments take over 1 MiB
FILLERS = 20_000  # the most rules in a load


def servers():
    return random.sample(addresses := os.environ["SERVERS"].split(","), len(addresses))


def deck(**weights):
    """Deals the names in these proportions, so that even a short run meets each."""
    cards = [name for name, weight in weights.items() for _ in range(weight)]
    while True:
        yield from random.sample(cards, len(cards))


def notes(key, is_new):
    luck, text = random.random(), ""
    if key > 12 and luck < 0.5:
        text += f" expires-in {random.randrange(1, random.choice([300, 3000, 8000]))}ms"
    elif key > 12 and luck < 0.6:
        text += f" until {time_text(time.time_ns() // 10**6 + random.randrange(-300, 4000))}"
    elif not is_new and luck > 0.93:
        text += " until never"
    if is_new and (key <= STEADY or random.random() < 0.5):
        text += " counter"
    elif not is_new and key > STEADY and random.random() < 0.03:
        text += random.choice([" counter", " counter", " no-counter"])
    if random.random() < 0.15:
        text += ' comment "%s"' % ("c" * random.choice([1, 9, 60, 250] + [0] * 3 * (not is_new)))
    return text


def some_match(key):
    return match_text(key, random.randrange(4) if key > STEADY and random.random() < 0.15 else key % 4)


class Caller(Recorder):
    """One author, which uses one table. Each of its requests is noted before it is sent."""

    process = 0
    revision = None  # of its table, as last heard
    _lives, _tags = itertools.count(), itertools.count(1)

    def __init__(self, host, table=None, **facts):
        self.author = f"client-{self.process}.{next(self._lives)}!"
        self.table = table or random.choice(LASTING + PASSING)
        self._ids = itertools.count(1)
        super().__init__(self.author)
        self.note("client", host=host, **facts)

    def send(self, op, **request):
        self.note("send", id=(id := next(self._ids)), op=op, **{"table": self.table, **request})
        return id

    def action(self):
        """No two are alike, so the first edit of a change tells the witness which it is."""
        return f" action {self.process << 18 | next(self._tags)}"

    def edit(self, is_first=True):
        key = int((KEYS + 1) ** random.random()) if random.random() < 0.6 else random.randint(1, KEYS)
        luck, match = random.random(), f" {some_match(key)}" if key > STEADY and random.random() < 0.3 else ""
        if luck < (0.3 if key > 8 else 0.05):
            return f"insert {key} {some_match(key) if key > 8 else match_text(key, key % 4)}{self.action()}{notes(key, True)}"
        if luck < 0.55 and key > 8 and not is_first:
            return f"delete {key}{match}"
        if luck < 0.7 and key > 12 and not is_first:
            return f"replace {key} expires-in {random.randrange(1, 4000)}ms"
        return f"replace {key}{match}{self.action()}{notes(key, False)}"

    def since(self):
        """Now and then a revision for if-unchanged-since, which may be long past or yet to come."""
        if self.revision is None or random.random() < 0.85:
            return None
        return max(0, self.revision + random.choice([1, 0, 0, 0, -1, -5, -30, -1000]))

    def change(self):
        lines = [self.edit(place == 0) for place in range(random.choice([0] + [1] * 10 + [2, 2, 2, 3, 5]))]
        return {"lines": lines, "since": self.since()}

    def large_change(self, verb=None):
        verb = verb or random.choice(["insert", "insert", "replace", "delete"])
        rest = self.action() + random.choice(["", " counter", f" expires-in {random.randint(1, 5000)}ms"]) + f' comment "{"c" * 255}"'
        return {"lines": [f"replace 1{self.action()}"], "bulk": [verb, MANY + FILLERS, LARGE, rest * (verb != "delete")]}

    def load(self):
        action = self.action()
        keys = [key for key in range(1, KEYS + 1) if key <= 8 or random.random() < 0.8]
        lines = [f"{key} {some_match(key)}{random.choice([action, ''])}{notes(key, True)}" for key in keys]
        return {"lines": lines, "bulk": ["", MANY, random.randrange(random.choice([200] * 7 + [FILLERS])), random.choice([action, ""])]}

    def diff(self):
        """Lines with no deadlines, whose differences depend on no clock."""
        keys = [key for key in range(1, KEYS + 1) if random.random() < 0.8]
        return {"lines": [f"{key} {some_match(key)}{random.choice(['', ' counter'])}" for key in keys], "bulk": ["", MANY, 100, ""]}

    def draw(self, card):
        """The operation and the request for a card of a deck."""
        makers = {"change": self.change, "large": self.large_change, "load": self.load, "diff": self.diff,
                  "rollback": lambda: {"allow_empty": random.random() < 0.5},
                  "lookup": lambda: {"value": random.randrange(2 * KEYS)}, "set": lambda: {"value": random.randrange(40_000, 80_000_000)}}
        return "change" if card == "large" else card, makers.get(card, dict)()
