"""What a change and a load do to a table, written from docs/rules.md. No two rules of a table share a number or a match here."""
from collections.abc import Callable, Iterable
from enum import IntEnum
from typing import Any, NamedTuple

Rejection = IntEnum("Rejection", "NONE MALFORMED EXISTS ABSENT AMBIGUOUS NO_ROOM OTHER_REVISION OVERTAKEN", start=0)


class Rule(NamedTuple):
    match: Any
    action: int = 0
    version: int = 0
    until: int | None = None  # milliseconds since 1970
    counter: bool = False
    comment: str = ""


class Edit(NamedTuple):
    """An edit, or a line of a rule file. `stated` has the fields of a Rule that it names."""
    verb: str
    number: int
    stated: dict[str, Any]

    def logged_at(self, time: int) -> "Edit":
        """With `expires-in` turned into a deadline."""
        if "expires-in" not in self.stated:
            return self
        stated = dict(self.stated)
        stated["until"] = time + stated.pop("expires-in")
        return self._replace(stated=stated)


def changed(rule_of: Callable[[int], Rule | None], edits: Iterable[Edit]) -> dict[int, Rule | None] | tuple[Rejection, int]:
    """What each edited number holds after a change, or else the condition that fails and the place of its edit."""
    touched: dict[int, Rule | None] = {}
    for place, edit in enumerate(edits):
        old = touched[edit.number] if edit.number in touched else rule_of(edit.number)
        if bool(old) == (edit.verb == "insert"):
            return Rejection.EXISTS if old else Rejection.ABSENT, place
        old = old or Rule(None)
        touched[edit.number] = None if edit.verb == "delete" else old._replace(version=old.version + 1, **edit.stated)
    return touched


def loaded(rules: dict[int, Rule], lines: Iterable[Edit]) -> dict[int, Rule]:
    """A line with no action takes that of the rule with its match. A version rises only with the action."""
    by_match = {rule.match: rule for rule in rules.values()}
    result = {}
    for line in lines:
        kept = by_match.get(line.stated["match"])
        action = line.stated.get("action", kept.action if kept else 0)
        version = kept.version + (action != kept.action) if kept else 1
        result[line.number] = Rule(**{"action": action, "version": version, **line.stated})
    return result
