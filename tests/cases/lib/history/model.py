"""The actor's changes and loads, on the audit's model.
A table is each rule's action and version by number and variant, and the count and sum of its fillers."""
from collections import defaultdict

from auditor import model
from auditor.model import Edit, Rule

KEYS, MARKER = 32, 999  # The marker's action names the load that a table came from.
VERBS = {"i": "insert", "r": "replace", "d": "delete"}
EMPTY = {}, 0, 0


def table_of(dump):
    rules = defaultdict(dict)
    for key, variant, action, version in dump[0]:
        rules[key][variant] = action, version
    return dict(rules), dump[1], dump[2]


def rules_at(table, key):
    return [Rule((key, variant), *fields) for variant, fields in table[0].get(key, {}).items()]


def by_variant(rules):
    return {rule.match[1]: (rule.action, rule.version) for rule in rules}


def edit_of(verb, key, variant, action):
    stated = {"match": None if variant < 0 else (key, variant), "action": action}
    return Edit(verb, key, {name: value for name, value in stated.items() if value is not None})


def judge(table, edits):
    """The table after the edits and the rules that they leave, or else the rejection and its edit."""
    change = model.applied(lambda key: rules_at(table, key), [edit_of(VERBS[kind], *rest) for kind, *rest in edits])
    if not isinstance(change, model.Change):
        return None, change
    rules = table[0] | {key: by_variant(same.values()) for key, same in change.touched.items()}
    steps = [[*rule.match, rule.action, rule.version] if rule else [edit[1]] for edit, rule in zip(edits, change.steps)]
    return ({key: same for key, same in rules.items() if same}, *table[1:]), steps


def loaded(table, request):
    before = {rule.match: rule for key in table[0] for rule in rules_at(table, key)}
    after = model.loaded(before, [edit_of("load", *line) for line in [*request.edits, [MARKER, 0, request.tag]]])
    return {key: by_variant([rule]) for key, rule in after.items()}, request.fillers, request.fillers * request.tag


def winner(table, key):
    same = table[0].get(key)
    return [key, max(same), *same[max(same)]] if same else None
