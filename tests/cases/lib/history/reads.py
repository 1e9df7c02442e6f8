"""Judges what readers, lists, lookups, watches, counters and settings gave."""
import bisect
from collections import Counter, defaultdict

from auditor.model import Rejection
from history.check import Floor, after_change, edits_of
from history.model import key_of, rule_text
from history.record import APPLIED, NEVER


def answered(h, op):
    return [r for r in h.requests if r.op == op and r.effect == APPLIED]


def answers_to(table, packet):
    """A rule's number, as Python gives it, and its line, as the command does."""
    rule = table.answers.get(packet)
    return (key_of(packet), rule_text(key_of(packet), rule)) if rule else (0, "0")


def lists_and_lookups(h):
    for r in answered(h, "list"):
        tables = h.tables_met(r)
        h.expect(any(each and r.revision in (None, each.revision) and each.digest == r.answer for each in tables), "a list", r, tables[:3])
    for r in answered(h, "diff"):
        tables = [each for each in h.tables_met(r) if each and each.revision == r.revision]
        h.expect(any(each.difference_from(edits_of(r.content())) == r.answer for each in tables), "a diff", r, tables)
    for r in answered(h, "lookup"):
        h.expect(any(each and r.answer in answers_to(each, r.value) for each in h.tables_met(r)), "a lookup", r)
    for r in answered(h, "tables"):
        steps = h.window(r)
        for name in set(r.answer).union(*(step.tables for step in steps)).difference(h.own_tables):
            tables, line = {step.tables.get(name) for step in steps}, r.answer.get(name)
            fits = lambda table: table and table.revision == line[0] and len(table.rules()) == line[1]
            h.expect(any(map(fits, tables)) if line else None in tables, "the list of tables", name, r)
    finals = {each["client"].name for each in h.seen["final"]}
    for r in h.requests:
        if r.client.name in finals:
            h.expect(r.effect == APPLIED or r.rejection == Rejection.NO_TABLE, "every host lists its tables at the end", r)


def revisions_of(h, burst):
    """Those that the burst may have seen. Lookups see a change just before the revision counts it."""
    id, low = burst["table_id"], burst["low"]
    window = range(low, min(burst["high"] + 1, len(h.lives.get(id, ())) - 1) + 1)
    return [revision for revision in window if h.table_at(id, revision).sum_of_answers == burst["sum"]]


def sections(h):
    floors, synced = Counter(), Floor((r.done, r.sent) for r in h.syncs)
    for s in h.sections:
        id, client, ended = s["table_id"], s["client"], s.get("held_until", s["t"])
        least, death = h.least(client.host, s["began"]), h.deaths.get(id, NEVER)
        h.expect(not s.get("spoiled"), "rules stay unchanged", s)
        h.expect(synced.before(ended) <= s["entered"], "synchronize waits", s)
        if death <= least:
            h.expect(not s["exists"] and not s["sum"], "a deleted table has no rules", s)
        if not s["exists"]:
            h.expect(death <= h.most(s["t"]), "a table lasts until it is deleted", s)
            continue
        fits = revisions_of(h, s)
        if not h.expect(fits, "a burst is of one revision", s):
            continue
        floor = max(floors[client.name, id], h.revision_at(id, least))
        h.expect(fits[-1] >= floor, "a reader never goes back", s, floor)
        floors[client.name, id] = max(floor, fits[0])
        has_all = lambda index: h.revision_at(id, index) <= fits[-1] and index < death
        h.expect(has_all(h.in_force.before(ended)), "in force waits", s)
        h.expect(has_all(h.healthy[client.host].before(ended)), "a wait for the healthy waits", s)
        h.expect(has_all(h.accepted.before(s["current_at"])), "staleness is true", s)


def author_of(step):
    r = step.request
    return "expiry" if not r else r.client.name if r.client.host else f"{r.client.credentials}/{r.client.name}"


def is_event_of(step, event):
    r, (author, _, host) = step.request, event["author"].rpartition("@")
    facts = step.kind.replace("change", "edits"), step.entry["ms"], len(step.entry["edits"]), author_of(step)
    if facts != (event["kind"], event["ms"], event["count"], author) or r and r.client.host not in (None, host):
        return False
    if not event["edits"] or len(event["edits"]) < event["count"]:  # Only the first few are recorded.
        return True
    copy, _ = after_change(step.before, (tuple(event["edits"]), None), 0)
    return copy and copy.few == step.after.few and (copy.many is step.after.many or copy.many == step.after.many)


def watches(h):
    events = defaultdict(list)
    for each in h.seen["seen"]:
        events[each["client"].name].append(each)
    for r in (r for r in h.requests if r.op == "watch"):
        h.expect("given up" not in r.reason and "only at revision" not in r.reason, "no watch is told of a lost change", r)
        if not (seen := events[r.client.name]):
            continue
        later = h.steps[h.accepted.before(r.sent) + 1: h.most(seen[0]["t"]) + 1]
        fits = lambda step: step.after and step.after is step.tables.get(r.table) and step.after.revision == seen[0]["revision"]
        first = next((step for step in later if fits(step) and is_event_of(step, seen[0])), None)
        if not h.expect(first, "a watch begins with a new change", r, seen[0]):
            continue
        life = h.lives[first.after.id]
        for revision, event in enumerate(seen, first.after.revision):
            right = event["revision"] == revision < len(life) and is_event_of(h.steps[life[revision]], event)
            if not h.expect(right, "a watch gives each change once", event, "at revision", revision, "of", first.after):
                break


def hits_by_counter(h):
    """For each life of a counter and each of a host's domains, when packets may have been counted, and when they surely had."""
    reboots, hits = defaultdict(list), defaultdict(lambda: ([], []))
    for each in h.seen["forgot"]:
        reboots[each["host"]].append(each["t"])
    for s in sorted(h.sections, key=lambda s: s["t"]):
        tables = [h.table_at(s["table_id"], revision) for revision in revisions_of(h, s)]
        keys = ((table, (key_of(packet), rule.match)) for table in tables for packet, rule in table.answers.items() if rule.counter)
        domain = s["client"].host, bisect.bisect(reboots[s["client"].host], s["t"])
        for life, count in Counter((table.id, key, table.counting[key]) for table, key in keys).items():
            possible, sure = hits[life, domain]
            possible.append(s["t"])
            if count == len(tables) and "held_until" in s:
                bisect.insort(sure, s["held_until"])
    return reboots, hits


def counters(h):
    reboots, hits = hits_by_counter(h)
    for r in answered(h, "counters"):
        hosts = set(h.settings["hosts"]) - set(r.missing)
        tables = list(dict.fromkeys(step.tables.get(r.table) for step in h.steps[h.least(None, r.sent): h.most(r.done) + 1]))
        h.expect(any(h.tables_met(r)), "counters are of a table that exists", r)
        if not tables or None in tables:
            continue
        for key, since in tables[0].counting.items():
            if not since or any(table.counting.get(key) != since or len(table.few[key[0]]) > 1 for table in tables):
                continue
            least = most = 0
            for host in hosts:
                first, last = bisect.bisect(reboots[host], r.sent), bisect.bisect(reboots[host], r.done)
                for domain in range(first, last + 1):
                    possible, sure = hits[(tables[0].id, key, since), (host, domain)]
                    most += bisect.bisect(possible, r.done)
                    least += bisect.bisect(sure, r.sent) if first == last else 0
            rows = [row[1:] for row in r.answer if row[0] == key[0]]
            if h.expect(len(rows) == 1 and least <= rows[0][0], "no count is lost", key, since, least, rows, r):
                h.expect(rows[0][0] <= most, "no packet is counted twice", key, since, most, rows, r)
                length = 99 + key[0]
                h.expect(rows[0][1] % length == 0 and least <= rows[0][1] // length <= most, "a counter's bytes", key, least, most, rows, r)


def settings(h):
    """The setting is a register. No value is set twice, so each read names its write."""
    sets, gets = {r.value: r for r in h.requests if r.op == "set"}, answered(h, "get")
    made_by = {value: r.done if r.effect == APPLIED else NEVER for value, r in sets.items()}
    for r in gets:
        made_by[r.answer] = min(made_by.get(r.answer, 0), r.done)
    latest_sent = Floor((made_by[value], r.sent) for value, r in sets.items())
    for r in gets:
        was_asked = sets[r.answer].sent < r.done if r.answer in sets else r.answer == h.settings["first_value"]
        h.expect(was_asked and latest_sent.before(r.sent) <= made_by[r.answer], "a setting is the latest", r, sets.get(r.answer))


JUDGES = lists_and_lookups, sections, watches, counters, settings
