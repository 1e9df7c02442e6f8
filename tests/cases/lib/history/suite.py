"""Records a run under faults and checks it. SEED repeats its choices, HISTORY_SECONDS asks for the long form, and FAULTS
names the faults that it draws from. `python3 -m history.suite` judges the record in the present folder again."""
import gc
import os
import re
import time
from functools import partial

from history import bounds, faults, modules, reads, verdicts
from history.check import History
from history.forgeries import NoMaterial, forgeries
from history.load import Run
from history.record import SECOND, beginning, read
from rig.core import CONTROL, LIB, build, finish, need


def show_broken(h):
    """Times are shown in seconds from the run's beginning."""
    zero = h.events[0]["t"]
    in_seconds = lambda found: f"{(int(found[0]) - zero) / SECOND:.3f}s" if abs(int(found[0]) - zero) < 3600 * SECOND else found[0]
    show = lambda *what: print("   ", re.sub(r"\d{11,}", in_seconds, " ".join(str(each)[:1200] for each in what)))
    for each in h.seen["fault"][-12:]:
        show(*filter(None, each.values()))
    for promise in dict(h.broken):
        cases = [what for each, what in h.broken if each == promise]
        print(f"BROKEN, {len(cases)} times: {promise}:")
        for what in cases[:3]:
            show(*what)


def count_caught(record, h, judge_of):
    """Forges this part of the record for each check that the whole has met."""
    known, caught, unforged = forgeries(record, History(record)), 0, []
    for promise in h.counts:
        need(promise in known, f"the check `{promise}` has no forgery")
        for forge in known[promise]:
            try:
                forged = History(forge())
            except NoMaterial:
                unforged.append(promise)
                continue
            if promise in judge_of:
                judge_of[promise](forged)
            need(promise in dict(forged.broken), f"the check `{promise}` missed a forgery")
            caught += 1
    print("not met:", sorted(known.keys() - h.counts.keys()), "not forged:", unforged)
    return caught


def judge(label, with_bounds):
    gc.disable()  # It would scan the record again and again.
    record, judge_of = read(), {}
    modules.use(record["events"][0]["modules"])
    h, judges = History(record), (*verdicts.JUDGES, *reads.JUDGES, *bounds.JUDGES * with_bounds, *modules.joined("JUDGES"))
    for each in judges if h.is_whole else [verdicts.survival]:
        before = set(h.counts)
        each(h)
        judge_of |= dict.fromkeys(h.counts.keys() - before, each)
    for name, count in sorted(h.counts.items()):
        print(f"{count:9} {name}")
    if h.broken:
        show_broken(h)
        finish(1, f"BUG: {label}: {len(h.broken)} violations of: {'; '.join(dict(h.broken))}")
    for name in "takes effect once", "a burst is of one revision", "a list", *modules.joined("REQUIRED"):
        need(h.counts[name], f"the check `{name}` met no case")
    caught = count_caught(beginning(record, 10_000 if with_bounds else 1500), h, judge_of)
    finish(0, f"right: {label}: {h.counts.total()} checks held, and {caught} forgeries were caught")


def main(single, short_faults, short_hosts=2, added=(), coordinators=3, **short_settings):
    """The short form deals each of `short_faults` once, and judges no bound on time. The long form draws from them all.
    `added` names modules, as modules.py describes."""
    modules.use(added)
    seed, seconds = int(os.environ.get("SEED", 1)), float(os.environ.get("HISTORY_SECONDS", 0))
    has_volumes = any(kind in faults.OF_VOLUMES for kind in short_faults)
    settings = {} if seconds else {"retired_limit_bytes": 2 * 10**7, "reclaim": "cluster", **short_settings}
    run = Run(build(f"{LIB}/history/actor.cpp"), seed, single, 4 if seconds else short_hosts, has_volumes, coordinators, **settings)
    every_kind = [*faults.COMMON, *faults.OF_THREE * (not single), *faults.OF_VOLUMES * 6 * has_volumes, *modules.joined("FAULTS") * 6]
    kinds = os.environ.get("FAULTS", "").split() or every_kind

    def drawn():
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            yield run.dice.choice(kinds)

    make = faults.Faults(run).make
    run.go(partial(make, kind) for kind in ([] if CONTROL else drawn() if seconds else short_faults))
    judge(f"seed {seed}", with_bounds=seconds > 0)


if __name__ == "__main__":
    judge("this record", with_bounds=True)
