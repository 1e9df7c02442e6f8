"""A model of the rule table, written from docs/rules.md. The changes and loads follow clients/policies.hpp."""
from collections import namedtuple
from enum import IntEnum
from functools import cached_property

SIGNED, LASTING, EDITED = 8, 48, 64
FIRST_FILLER, PROBED_FILLERS, PROBE_STRIDE = 1000, 32, 2500
WORD = 2**64

Rejection = IntEnum("Rejection", "NONE MALFORMED EXISTS ABSENT AMBIGUOUS NO_ROOM OTHER_REVISION OVERTAKEN", start=0)
Rule = namedtuple("Rule", "narrow action version")
# What an edit leaves out is None.
Edit = namedtuple("Edit", "verb number narrow action")


def mix(word: int) -> int:
    word = (word ^ word >> 31) * 0x9E3779B97F4A7C15 % WORD
    return word ^ word >> 29 | 1


def draw(id_: int, index: int) -> int:
    return mix((mix(id_) + index) % WORD) >> 16


def print_of(number: int, rule: Rule) -> int:
    return mix((mix(number << 33 | rule.narrow << 32 | rule.action) + rule.version) % WORD)


def change_of(id_: int) -> list[Edit]:
    shape = draw(id_, 0)
    count = 600 if shape % 500 == 0 else 30 if shape % 20 == 0 else 1 + (shape >> 16) % 4
    edits = [Edit("replace", 1 + (shape >> 24) % SIGNED, None, id_)]
    for index in range(1, count):
        bits = draw(id_, index)
        choice = (bits >> 8) % 2**32
        if bits % 8 or index > 3:
            narrow = bool(bits & 32) if bits & 16 else None
            edits.append(Edit("replace", SIGNED + 1 + choice % (LASTING - SIGNED), narrow, id_ if narrow is None or bits & 64 else None))
        else:
            verb = ("insert", "delete", "replace")[(bits >> 4) % 3]
            edits.append(Edit(verb, LASTING + 1 + choice % (EDITED - LASTING), False if verb == "insert" else None, id_))
    return edits


class Fillers:
    """The rules of one load that no change touches."""

    def __init__(self, id_: int, count: int):
        self.count, self._rule = count, Rule(False, id_, 1)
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
        rules = dict(self.rules)
        edits = change_of(id_)
        for place, edit in enumerate(edits):
            old = rules.get(edit.number)
            if bool(old) == (edit.verb == "insert"):
                return Rejection.EXISTS if old else Rejection.ABSENT, place
            if edit.verb == "delete":
                del rules[edit.number]
            else:
                old = old or Rule(False, 0, 0)
                rules[edit.number] = Rule(old.narrow if edit.narrow is None else edit.narrow,
                                          old.action if edit.action is None else edit.action, old.version + 1)
        touched = {edit.number for edit in edits}
        before, after = (sum(print_of(number, side[number]) for number in touched & side.keys()) for side in (self.rules, rules))
        return Table(rules, self.fillers, self._prints - before + after)

    def loaded(self, id_: int) -> "Table":
        """A line with no action takes that of the rule with its match. A rule's version rises only with its action."""
        rules = {}
        for number in range(1, EDITED + 1):
            bits = draw(id_, number)
            if number <= LASTING or not bits & 1:
                narrow, old = number <= LASTING and bool(bits & 2), self.rules.get(number)
                kept = old if old and old.narrow == narrow else None
                action = id_ if bits & 4 else kept.action if kept else 0
                rules[number] = Rule(narrow, action, kept.version + (action != kept.action) if kept else 1)
        shape = draw(id_, 0)
        return Table(rules, Fillers(id_, 1 + (shape >> 8) % (8000 if shape % 4 else PROBED_FILLERS * PROBE_STRIDE)))


EMPTY = Table({}, Fillers(0, 0))
