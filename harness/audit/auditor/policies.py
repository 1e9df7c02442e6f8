"""The changes and loads of clients/policies.hpp, on the model. A match is its rule's number and whether it is narrow."""
from functools import cached_property

from . import model
from .model import Edit, Rejection, Rule

SIGNED, LASTING, EDITED = 8, 48, 64
FIRST_FILLER, PROBED_FILLERS, PROBE_STRIDE = 1000, 32, 2500
WORD = 2**64


def mix(word: int) -> int:
    word = (word ^ word >> 31) * 0x9E3779B97F4A7C15 % WORD
    return word ^ word >> 29 | 1


def draw(id_: int, index: int) -> int:
    return mix((mix(id_) + index) % WORD) >> 16


def print_of(number: int, rule: Rule) -> int:
    return mix((mix(number << 33 | rule.match[1] << 32 | rule.action) + rule.version) % WORD)


def edit_of(verb: str, number: int, narrow: bool | None, action: int | None) -> Edit:
    stated = {"match": None if narrow is None else (number, narrow), "action": action}
    return Edit(verb, number, {name: value for name, value in stated.items() if value is not None})


def change_of(id_: int) -> list[Edit]:
    shape = draw(id_, 0)
    count = 600 if shape % 500 == 0 else 30 if shape % 20 == 0 else 1 + (shape >> 16) % 4
    edits = [edit_of("replace", 1 + (shape >> 24) % SIGNED, None, id_)]
    for index in range(1, count):
        bits = draw(id_, index)
        choice = (bits >> 8) % 2**32
        if bits % 8 or index > 3:
            narrow = bool(bits & 32) if bits & 16 else None
            edits.append(edit_of("replace", SIGNED + 1 + choice % (LASTING - SIGNED), narrow, id_ if narrow is None or bits & 64 else None))
        else:
            verb = ("insert", "delete", "replace")[(bits >> 4) % 3]
            edits.append(edit_of(verb, LASTING + 1 + choice % (EDITED - LASTING), False if verb == "insert" else None, id_))
    return edits


class Fillers:
    """The rules of one load that no change touches."""

    def __init__(self, id_: int, count: int):
        self.count, self._rule = count, Rule((0, False), id_, 1)
        self.probed = sum(print_of(FIRST_FILLER + index, self._rule) for index in range(0, count, PROBE_STRIDE))

    @cached_property
    def whole(self) -> int:
        return sum(print_of(FIRST_FILLER + index, self._rule) for index in range(self.count))


class Table:
    """One state of the table. It never changes."""

    def __init__(self, rules: dict[int, Rule], fillers: Fillers, prints: int | None = None):
        self.rules, self.fillers = rules, fillers
        self._prints = sum(print_of(*pair) for pair in rules.items()) if prints is None else prints
        self.view = (self._prints + fillers.probed) % WORD

    def listing(self) -> tuple[int, int]:
        return len(self.rules) + self.fillers.count, (self._prints + self.fillers.whole) % WORD

    def changed(self, id_: int) -> "Table | tuple[Rejection, int]":
        """The table after a change, or the condition that fails and the place of its edit."""
        touched = model.changed(self.rules.get, change_of(id_))
        if not isinstance(touched, dict):
            return touched
        rules = {number: rule for number, rule in (self.rules | touched).items() if rule}
        before, after = (sum(print_of(number, side[number]) for number in touched.keys() & side.keys()) for side in (self.rules, rules))
        return Table(rules, self.fillers, self._prints - before + after)

    def loaded(self, id_: int) -> "Table":
        drawn = ((number, draw(id_, number)) for number in range(1, EDITED + 1))
        rules = model.loaded(self.rules, [edit_of("load", number, number <= LASTING and bool(bits & 2), id_ if bits & 4 else None)
                                          for number, bits in drawn if number <= LASTING or not bits & 1])
        shape = draw(id_, 0)
        return Table(rules, Fillers(id_, 1 + (shape >> 8) % (8000 if shape % 4 else PROBED_FILLERS * PROBE_STRIDE)))


EMPTY = Table({}, Fillers(0, 0))
