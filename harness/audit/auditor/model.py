"""What a change and a load do to a table, written from docs/guide/rules.md. The audit's judges and the cases' history share this model."""
from collections.abc import Callable, Iterable
from enum import IntEnum
from typing import Any, NamedTuple

Rejection = IntEnum("Rejection", """NONE MALFORMED EXISTS ABSENT AMBIGUOUS NO_ROOM OTHER_REVISION OVERTAKEN OUTGROWN NO_TABLE
    TABLE_EXISTS TOO_MANY_TABLES TOO_MANY_COUNTERS SESSION_ENDED CHANGED TOO_OLD OVER_QUOTA""", start=0)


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


class Change(NamedTuple):
    touched: dict[int, dict[Any, Rule]]  # the rules of each edited number afterwards, by match
    steps: list[Rule | None]  # the rule that each edit left, or None for a delete


def applied(rules_of: Callable[[int], Iterable[Rule]], edits: Iterable[Edit]) -> Change | tuple[Rejection, int]:
    """What a change does, or else the condition that fails and the place of its edit. Rules may share a number."""
    change = Change({}, [])
    for place, edit in enumerate(edits):
        if edit.number not in change.touched:
            change.touched[edit.number] = {rule.match: rule for rule in rules_of(edit.number)}
        same_number, match = change.touched[edit.number], edit.stated.get("match")
        if edit.verb == "insert":
            if match in same_number:
                return Rejection.EXISTS, place
            old = Rule(match)
        elif edit.verb == "delete" and match is not None and match not in same_number:
            return Rejection.ABSENT, place
        elif match in same_number or len(same_number) == 1:
            old = same_number.pop(match if match in same_number else next(iter(same_number)))
        else:
            return Rejection.AMBIGUOUS if same_number else Rejection.ABSENT, place
        new = None if edit.verb == "delete" else old._replace(version=old.version + 1)._replace(**edit.stated)
        if new:
            same_number[new.match] = new
        change.steps.append(new)
    return change


def changed(rule_of: Callable[[int], Rule | None], edits: Iterable[Edit]) -> dict[int, Rule | None] | tuple[Rejection, int]:
    """As `applied`, for a table in which no two rules share a number: gives what each edited number holds afterwards."""
    change = applied(lambda number: filter(None, [rule_of(number)]), edits)
    if not isinstance(change, Change):
        return change
    assert all(len(rules) <= 1 for rules in change.touched.values()), "two rules share a number"
    return {number: next(iter(rules.values()), None) for number, rules in change.touched.items()}


def loaded(rules: dict[Any, Rule], lines: Iterable[Edit]) -> dict[int, Rule]:
    """A line with no action takes that of the rule with its match. A version rises only with the action."""
    by_match = {rule.match: rule for rule in rules.values()}
    result = {}
    for line in lines:
        kept = by_match.get(line.stated["match"])
        action = line.stated.get("action", kept.action if kept else 0)
        version = kept.version + (action != kept.action) if kept else 1
        result[line.number] = Rule(**{"action": action, "version": version, **line.stated})
    return result
