"""Alters a sound record as a faulty product would have, to show that the checks can fail."""
from auditor.model import Rejection
from history.check import APPLIED, REFUSED
from history.model import winner

MINUTE = 60 * 10**9


def stale_lookup(sound):
    """When a lookup began, and an answer that had been right only before that."""
    for _, host, began, ended, key, _ in sound.seen["lookup"]:
        least = sound.least(host, began)
        right = [winner(table, key) for table in sound.tables[least : sound.most(ended) + 1]]
        for table in reversed(sound.tables[:least]):
            if winner(table, key) not in right:
                return began, winner(table, key)
    return None, None


def forgeries(record, sound):
    """Yields the name of a forgery and the check that must catch it, with the record forged meanwhile."""

    def lines(suffix, kind, test):
        mine = (line for file in record if file.endswith(suffix) for line in record[file] if line[0] == kind)
        return sorted(filter(test, mine), key=lambda line: line[2])

    landed = {line[1] for line in record["witness"] if line[0] == "edit"}
    applied = lines("writer", "done", lambda line: line[3] == APPLIED and line[8] in landed)
    absent = lines("writer", "done", lambda line: line[5] == Rejection.ABSENT and line[8])
    sections = lines("reader", "section", lambda line: len(line[6]) > 8)
    lists = lines("cli", "list", lambda line: len(line[4][0]) > 8 and line[4][0][0][0] == 1)
    rollbacks = lines("admin", "done", lambda line: line[3] == APPLIED and line[9])
    began, stale = stale_lookup(sound)
    lookups = lines("cli", "lookup", lambda line: line[1] == began)
    for name, check, found, index, value in (
        ("an applied change called refused", "refused never takes effect", applied, 3, lambda _: REFUSED),
        ("a wrong revision", "accepted is in the log", applied, 7, lambda old: old + 1),
        ("a lost change", "accepted is in the log", absent, 3, lambda _: APPLIED),
        ("a wrong cause", "a rejection's cause", absent, 5, lambda _: Rejection.EXISTS),
        (
            "a burst with a wrong action",
            "a burst is of one revision",
            sections,
            6,
            lambda old: [[1, 0, 7, 1], *old[1:]],
        ),
        ("a section that outlives synchronize", "synchronize waits", sections, 3, lambda old: old + MINUTE),
        ("a section that outlives in force", "in force waits", sections, 3, lambda old: old + MINUTE),
        ("a list that lacks a rule", "a list", lists, 4, lambda old: [old[0][1:], *old[1:]]),
        ("a stale lookup", "a lookup", lookups, 4, lambda _: stale),
        ("a wrong count of discarded changes", "a rollback's receipt", rollbacks, 9, lambda old: old + 1),
    ):
        for line in found[:1]:
            kept, line[index] = line[index], value(line[index])
            yield name, check
            line[index] = kept
