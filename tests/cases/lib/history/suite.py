"""Records a run under faults and checks it. SEED repeats its choices, and HISTORY_SECONDS asks for the long form."""
import os

from history.check import Check, read
from history.forgeries import forgeries
from history.load import Run
from rig.core import CONTROL, LIB, build, finish, need

FAULTS = """kill kill stop kill-often pause cut deaf mute cut-some kill-client pause-client leave copy reboot
    reboot-under-clients old-disk empty-disk swap-disk blackout root-and-host storm late-relay""".split()
FAULTS_OF_THREE = """cut-etcd kill-etcd pause-etcd two-coordinators long-link long-cut long-root-from-hosts
    long-root-from-standbys long-etcd long-agent long-away""".split()


def main(single, short_faults):
    """The short form deals each of `short_faults` once. The long form draws from them all."""
    seed, seconds = int(os.environ.get("SEED", 1)), float(os.environ.get("HISTORY_SECONDS", 0))
    run = Run(build(f"{LIB}/history/actor.cpp"), seed, single, hosts=4 if seconds else 2)
    if CONTROL:
        run.go([])
    elif seconds:
        run.go(run.draw(FAULTS + ([] if single else FAULTS_OF_THREE), seconds))
    else:
        run.go(short_faults)
    record = read("record")
    check = Check(record)
    for name, count in sorted(check.counts.items()):
        print(f"{count:9} {name}")
    promises = sorted({promise for promise, _ in check.broken})
    for promise in promises:
        cases = [what for each, what in check.broken if each == promise]
        print(f"BROKEN, {len(cases)} times: {promise}:", *cases[:4], sep="\n    ")
    if promises:
        finish(1, f"BUG: seed {seed}: {len(check.broken)} violations of: {'; '.join(promises)}")
    for name in "takes effect once", "a burst is of one revision", "replicas agree at the end":
        need(check.counts[name], f"the check `{name}` met no case")
    caught = 0
    for caught, (name, promise) in enumerate(forgeries(record, check), 1):
        need(promise in dict(Check(record).broken), f"the checker missed {name}")
    finish(0, f"right: seed {seed}: {check.counts.total()} checks held, and {caught} forgeries were caught")
