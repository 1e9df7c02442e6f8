"""The command line: performs runs, judges their records and prints the verdicts."""
import argparse
import multiprocessing
import random
import shutil
import signal
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from fnmatch import fnmatch
from os import geteuid, sched_getaffinity
from pathlib import Path

from .catalogue import PLANTS, RUNS
from .stage import Stage, Stuck
from .verdict import Verdict, show, tally

STOPPED = threading.Event()


def stop_once(*_):
    """Unwinds, and lets no second signal cut the clean-up short."""
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: None)
    STOPPED.set()
    sys.exit(1)


def perform(options, name, plant="", earlier=None):
    """Returns the run's folder, a summary and the verdicts."""
    if STOPPED.is_set():
        sys.exit(1)
    folder = Path(tempfile.mkdtemp(prefix=f"gracetree-{name}-"))
    finished = Verdict("finished", 1, [], 0)
    with Stage(options.build, folder, options.seed, plant, earlier=earlier) as stage:
        try:
            RUNS[name].drive(stage)
        except Stuck as problem:
            stage.log("stuck", problem=str(problem))
            finished.breaches.append(str(problem))
    try:
        judge = RUNS[name].judge(folder)
    except (LookupError, OSError):
        if finished.breaches:  # too early for there to be a record
            return folder, "not judged", [finished]
        raise
    return folder, tally(judge.record), [finished, *judge.verdicts()]


def report(options, name, earlier, folder, summary, verdicts):
    upgraded = f" --earlier {earlier}" if earlier else ""
    print(f"{name}{upgraded}: {summary}")
    held = show(verdicts)
    if held and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"  record: {folder}\n  again:  harness/audit/run {options.build} {name} --seed {options.seed}{upgraded}")
    return held


def try_plant(options, plant):
    folder, _, verdicts = perform(options, plant.run, plant.bug)
    shutil.rmtree(folder)
    return {verdict.check: verdict.breaches[0] for verdict in verdicts if verdict.breaches}


def resolved(path):
    return Path(path).resolve()


def parse_options():
    parser = argparse.ArgumentParser(prog="harness/audit/run", description="Checks gracetree's promises from outside.",
                                     epilog=f"Runs: {', '.join(RUNS)}. A planted bug is named plant/RUN/BUG.")
    parser.add_argument("build", type=resolved, help="the build directory")
    parser.add_argument("patterns", nargs="*", metavar="RUN", help="names or shell patterns; default: everything")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20), help="default: a new one")
    parser.add_argument("--jobs", type=int, default=max(1, min(10, len(sched_getaffinity(0)) // 3)),
                        help="runs at once; default: one for every three cores")
    parser.add_argument("--earlier", type=resolved, metavar="BUILD", action="append", default=[],
                        help="an earlier release's build, which adds the upgrades from it; may be repeated")
    parser.add_argument("--keep", action="store_true", help="keep the records of runs that pass, too")
    options = parser.parse_intermixed_args()

    def chosen(name):
        return any(fnmatch(name, pattern) for pattern in options.patterns or ["*"])

    def possible(name):
        return (options.earlier or not name.endswith("upgrade")) and (geteuid() == 0 or not name.startswith(("up-stranger", "operators")))

    options.runs = [name for name in RUNS if chosen(name) and possible(name)]
    options.plants = [plant for plant in PLANTS if chosen(f"plant/{plant.run}/{plant.bug}") and possible(plant.run)]
    if not options.runs and not options.plants:
        parser.error("no run has such a name")
    return options


def audit(options, pool):
    """Yields whether each run held, and whether each planted bug was caught."""
    cases = Counter()
    for overloads in (False, True):  # apart, since their hogs would make other runs miss their deadlines
        runs = [(name, earlier, pool.submit(perform, options, name, earlier=earlier))
                for name in options.runs if name.startswith("overload") == overloads
                for earlier in (options.earlier if name.endswith("upgrade") else [None])]
        trials = [(plant, pool.submit(try_plant, options, plant)) for plant in options.plants
                  if plant.run.startswith("overload") == overloads]
        for name, earlier, run in runs:
            folder, summary, verdicts = run.result()
            cases.update({verdict.check: verdict.cases for verdict in verdicts})
            yield report(options, name, earlier, folder, summary, verdicts)
        for plant, trial in trials:
            breached = trial.result()
            missed = set(plant.checks) - set(breached)
            outcome = f"MISSED by {', '.join(missed)}" if missed else f"caught by {', '.join(plant.checks)}"
            if missed and "finished" in breached:
                outcome += f"; the run did not finish: {breached['finished']}"
            print(f"plant/{plant.run}/{plant.bug}: {outcome}")
            yield not missed
    if not options.patterns:
        unused = [check for check, count in cases.items() if count == 0]
        print(f"checks that met no case: {', '.join(unused) or 'none'}")
        yield not unused


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, stop_once)
    signal.signal(signal.SIGINT, stop_once)
    sys.stdout.reconfigure(line_buffering=True)
    print(f"seed {options.seed}")
    if geteuid() != 0 and not options.patterns:
        print("left out: up-stranger and operators-*, which need root")
    pool = ProcessPoolExecutor(options.jobs)
    try:
        results = list(audit(options, pool))
    finally:
        # Each worker then unwinds its run, which ends its processes and removes its segments.
        for worker in multiprocessing.active_children():
            worker.terminate()
        pool.shutdown(cancel_futures=True)
    print(f"{sum(results)} passed, {len(results) - sum(results)} failed")
    return 0 if all(results) else 1
