"""The judges of replaced.py, as a module of the recorded history."""
from history.record import NEVER

HELD = "a replaced machine's reader holds up every later change"
NAMED = "the fencing program is told which machine is meant"
REQUIRED = HELD, NAMED


def replacements(h):
    for each in h.seen["lingered"]:
        earlier = h.most(each["entered"])
        freed = [seen["freed"] for seen in h.seen["progress"] if seen["t"] < each["t"] and h.settings["reclaim"] == "cluster"]
        waits = [r for r in h.syncs if each["entered"] < r.sent and r.done < each["t"]]
        h.expect(max(h.in_force.before(each["t"]), h.index_at(max(freed, default=0))) <= earlier and not waits, HELD, each, waits[:1])
    replaced = [each["arguments"] for each in h.seen["replaced"]]
    for each in h.seen["asked"]:
        h.expect(each["arguments"] in replaced, NAMED, each, replaced)


JUDGES = (replacements,)


def forgeries(f):
    return {HELD: [lambda: f.event("lingered", t=NEVER, entered=0)], NAMED: [lambda: f.event("asked", arguments=["host0"])]}
