"""Runs cells, and keeps their figures as CSV: one row for each run."""

import csv
import json
import os
import subprocess
import sys
import tempfile

import suites

KEYS = ["suite", "case", "contender"]
FIGURES = ["p50_us", "p99_us", "late_p99_us", "cpu_cores", "reads_m", "reads_vs_none", "replaces_k", "sync_p50_us"]
COLUMNS = KEYS + ["ok"] + FIGURES


def figures_of(phase):
    return [phase["retire_to_free_us"]["p50"], phase["retire_to_free_us"]["p99"], phase["writer_late_us"]["p99"],
            phase["tracker_cpu_cores"], phase["reads_per_second"] / 1e6, phase.get("reads_vs_none"),
            phase["replaces_per_second"] / 1e3, phase["synchronize_us"]["p50"] or None]


def rounded(figures):
    return ["" if value is None else f"{float(f'{value:.4g}'):.10g}" for value in figures]


def run_bare(build, cell):
    command = [build / "gracetree-retirements", cell.contender, "--writers", str(cell.machine["writers"])]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    frees, reads = map(float, done.stdout.split() or (0, 0))
    found = {"replaces_k": frees * 1e3, "reads_m": reads}
    return [int(done.returncode == 0)] + rounded(map(found.get, FIGURES))


def run_cell(build, suite, cell, seed, seconds):
    """One row. A run that breaks a promise or gives no report has ok = 0, and says why on standard error."""
    row = [suite, cell.case, cell.contender]
    if cell.bare:
        return row + run_bare(build, cell)
    tracker, _, mode = cell.contender.replace(suites.BASELINE, suites.OURS).partition("/")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(cell.workload(seed, seconds))
        file.flush()
        command = [build / "gracetree-bench", file.name, "--tracker", tracker, "--json", "--check", cell.check]
        command += ["--readers", mode] * bool(mode) + ["--paired"] * cell.paired
        if cell.cores:
            command = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:cell.cores]))] + command
        done = subprocess.run(["timeout", "--kill-after=10", "300"] + command, capture_output=True, text=True)
    if not done.stdout:
        print(*row, f"exit {done.returncode}:", done.stderr.strip()[-200:], file=sys.stderr)
        return row + [0] + [""] * len(FIGURES)
    report = json.loads(done.stdout)
    if not report["ok"]:
        print(*row, report["failures"][0], file=sys.stderr)
    phase = next(phase for phase in report["phases"] if phase["name"] == "measured")
    return row + [int(report["ok"])] + rounded(figures_of(phase))


def append(path, row):
    fresh = not path.exists()
    with path.open("a", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([COLUMNS] * fresh + [row])


def load(path):
    """{suite: {(case, contender): [run, ...]}}, in the order measured."""
    results = {}
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            run = {name: float(row[name]) for name in ["ok"] + FIGURES if row[name]}
            results.setdefault(row["suite"], {}).setdefault((row["case"], row["contender"]), []).append(run)
    return results
