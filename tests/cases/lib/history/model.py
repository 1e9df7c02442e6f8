"""What a change or a load does to the table. A table is its rules by number and variant, and the count and sum of its fillers."""
from collections import defaultdict

KEYS, MARKER = 32, 999  # The marker's action names the load that a table came from.
EXISTS, ABSENT, AMBIGUOUS, OTHER_REVISION, OVERTAKEN = 2, 3, 4, 6, 7
EMPTY = {}, 0, 0


def table_of(dump):
    rules = defaultdict(dict)
    for key, variant, action, version in dump[0]:
        rules[key][variant] = action, version
    return dict(rules), dump[1], dump[2]


def judge(table, edits):
    """The table after the edits and the rules that they leave, or else the rejection and its edit."""
    rules, steps = dict(table[0]), []
    for index, (kind, key, variant, action) in enumerate(edits):
        same = dict(rules.get(key, {}))
        if kind == "i":
            if variant in same:
                return None, (EXISTS, index)
            old, version = variant, 0
        else:
            if variant not in same and len(same) != 1:
                return None, (AMBIGUOUS if same else ABSENT, index)
            old = variant if variant in same else next(iter(same))
            version = same.pop(old)[1]
        if kind != "d":
            same[variant := old if variant < 0 else variant] = action, version + 1
        steps.append([key] if kind == "d" else [key, variant, action, version + 1])
        rules[key] = same
        if not same:
            del rules[key]
    return (rules, *table[1:]), steps


def loaded(table, request):
    rules = {}
    for key, variant, action in [*request.edits, [MARKER, 0, request.tag]]:
        old = table[0].get(key, {}).get(variant)
        action = action if action is not None else old[0] if old else 0
        rules[key] = {variant: old if old and old[0] == action else (action, (old[1] if old else 0) + 1)}
    return rules, request.fillers, request.fillers * request.tag


def winner(table, key):
    same = table[0].get(key)
    return [key, max(same), *same[max(same)]] if same else None
