"""The long forms of the suites that were written with the code. `make test` runs only samples of them."""
import argparse
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

TESTS = Path(__file__).resolve().parents[3] / "tests"
PUBLIC_SET = TESTS.parent.parent / "shared/data/fw1_10k"
FIRST_PORT = 7500  # below those that `gracetree up` draws, and those of the sample in `make test`
OPERATORS = 4  # careless ones, side by side
POWER_LOSSES = 44  # four of each kind of fault


def commands(build: Path, seed: int, cores: int) -> dict[str, list]:
    program = build / "gracetree"
    aged = ["env", "GRACETREE_AGE_EDITS=100000000", str(build / "classifier_age_test")]
    listed = subprocess.run([*aged, "--gtest_list_tests", "--gtest_filter=Age.*"], capture_output=True, text=True, check=True)
    ages = [line.split()[0] for line in listed.stdout.splitlines() if line.startswith(" ")]
    jobs: dict[str, list] = {
        "main-job-careless": [TESTS / "classifier/rules/main_job.py", "--build", build, "--hosts", 4, "--set", PUBLIC_SET,
                              "--rate", 50_000, "--careless", 100, "--seed", seed],
        "main-job-checked": [TESTS / "cluster/operator/checked_job.py", program, PUBLIC_SET, seed, 45],
    }
    if not PUBLIC_SET.with_suffix(".rules").exists():
        print(f"left out: {', '.join(jobs)}, which need {PUBLIC_SET}.rules")
        jobs = {}
    crowd = [TESTS / "classifier/rules/main_job.py", "--build", build, "--count", 1_000_000, "--rate", 50_000, "--seconds", 10,
             "--readers", 256 * min(cores, 16), "--unpinned", "--no-stalls", "--seed", seed]
    if os.geteuid() == 0:
        trials = [TESTS / "cases/store/faults-then-power-loss/run", "--build", build, *range(seed, seed + POWER_LOSSES)]
        jobs["faults-then-power-loss"] = ["env", "LIMIT_S=3000", TESTS / "cases/apart", build, *trials]
    else:
        print("left out: faults-then-power-loss, which needs root")
    return jobs | {
        **{f"main-job-unpinned-{hosts}": [*crowd, "--hosts", hosts] for hosts in (1, 4)},
        "history": ["env", f"SEED={seed}", "HISTORY_SECONDS=300", "LIMIT_S=1200", TESTS / "cases/run", build, "history"],
        "failing-calls-cluster": [TESTS / "cluster/failing_calls/run.py", program, "--seed", seed, "--jobs", 2 * cores,
                                  "--port", FIRST_PORT],
        "failing-calls-host": [TESTS / "host/failing_calls/run.py", build / "host_failing_calls_probe", "--seed", seed,
                               "--jobs", max(1, cores // 8)],
        **{f"careless-operator-{index}": [TESTS / "cluster/operator/careless.py", program, seed + 5 * index, 5, 60]
           for index in range(OPERATORS)},
        "restart-sim": [build / "restart-sim", seed, 5000],
        "age-cluster": [build / "gracetree-sim", "age", "--hosts", 6],
        **{f"age-table-{name}": [*aged, f"--gtest_filter=Age.{name}"] for name in ages},
        **{f"fill-room-{index}": [TESTS / "classifier/rules/fill_room.py", program, build / "fill_room", seed + 6 * index, 6, 400]
           for index in range(2)},
        "readers-door": [build / "seeded-readers", "door", seed, 300],
        "readers-crowd": [build / "seeded-readers", "crowd", seed, 25],
        "rival-writers": ["env", "GRACETREE_RIVALS_SECONDS=60", build / "classifier_rivals_test"],
    }


def perform(name: str, command: list) -> bool:
    words, began = list(map(str, command)), time.monotonic()
    result = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace", check=False)
    lines = result.stdout.splitlines() or [""]
    took = f"{name}: {time.monotonic() - began:.0f} s"
    print(f"{took}, held: {lines[-1]}" if result.returncode == 0
          else "\n    ".join([f"{took}, FAILED: {' '.join(words)}", *lines[-400:]]), flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="harness/audit/suites", description=__doc__)
    parser.add_argument("build", type=lambda path: Path(path).resolve(), help="the build directory")
    parser.add_argument("patterns", nargs="*", metavar="SUITE", default=["*"], help="names or shell patterns; default: all")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 20), help="default: a new one")
    options = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    chosen = {name: command for name, command in commands(options.build, options.seed, cores).items()
              if any(fnmatch(name, pattern) for pattern in options.patterns)}
    if not chosen:
        parser.error("no suite has such a name")
    print(f"seed {options.seed}", flush=True)
    # These must keep up a rate or a deadline, so each runs alone.
    results = [perform(name, chosen.pop(name)) for name in list(chosen) if name.startswith(("main-job", "history"))]
    with ThreadPoolExecutor(max(1, cores // 2)) as pool:
        results += pool.map(perform, chosen, chosen.values())
    print(f"{sum(results)} suites passed, {len(results) - sum(results)} failed")
    return 0 if all(results) else 1
