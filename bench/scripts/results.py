"""The figures that each suite keeps, and results.csv, which has a row for each case of each run."""

import csv
import dataclasses
import statistics
from typing import Callable


def time(microseconds):
    for unit, scale in (("s", 1e6), ("ms", 1e3)):
        if microseconds >= scale:
            return f"{microseconds / scale:.3g} {unit}"
    return f"{microseconds:.3g} µs"


def number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


@dataclasses.dataclass(frozen=True)
class Figure:
    heading: str
    show: Callable = number
    worst: Callable = max


FIGURES = {
    "p50_us": Figure("Retire-to-free p50", time),
    "p99_us": Figure("Retire-to-free p99", time),
    "late_p99_us": Figure("Writer late p99", time),
    "sync_p50_us": Figure("`synchronize` p50", time),
    "cpu_cores": Figure("Tracker cores"),
    "readers_held": Figure("Readers held at safe points", "{:,.1f}".format),
    "pause_us": Figure("Wait for every core to run, p99", time),
    "untimely_pause_us": Figure("Without kernel ticks", time),
    "stolen": Figure("CPU taken by the hypervisor", "{:.2%}".format),
    "reads_m": Figure("M reads/s", worst=min),
    "reads_vs_none": Figure("Reads against `none`", "{:.1%}".format, min),
    "replaces_k": Figure("k replacements/s", worst=min),
    "section_ns": Figure("ns a section"),
    "frees_m": Figure("M frees/s", worst=min),
    "floor_m": Figure("Floor, M reads/s", worst=min),
    "of_floor": Figure("Share of the floor", worst=min),
    "edited_m": Figure("Under changes", worst=min),
    "burst_1_m": Figure("M reads/s at burst 1", worst=min),
    "burst_32_m": Figure("At 32", worst=min),
    "burst_256_m": Figure("At 256", worst=min),
    "record_us": Figure("To apply and free a record", time),
    "fill_s": Figure("Seconds to fill"),
    "snapshot_s": Figure("To snapshot"),
    "restore_s": Figure("To restore"),
}
LATENCY = ["p50_us", "p99_us", "late_p99_us", "cpu_cores"]
LOADED = LATENCY + ["readers_held", "reads_m", "replaces_k", "stolen"]
SUITES = {
    "pauses": ["pause_us", "untimely_pause_us"],
    "main-job": LOADED,
    "wide": LOADED,
    "day": LOADED,
    "night": LOADED,
    "own-cores": ["sync_p50_us"] + LATENCY,
    "idle-scaling": LATENCY + ["stolen"],
    "paired-reads": ["reads_vs_none", "stolen"],
    "sections": ["section_ns"],
    "classification": ["reads_m", "floor_m", "of_floor"],
    "policies": ["reads_m", "edited_m"],
    "rule-sets": ["burst_1_m", "burst_32_m", "burst_256_m"],
    "replicas": ["record_us", "fill_s", "snapshot_s", "restore_s"],
    "writers": LOADED,
    "retirements": ["frees_m", "reads_m"],
    "kills": LATENCY[:3],
    "variations": LOADED,
    "expedited": LATENCY,
    "checker": ["reads_m", "replaces_k", "late_p99_us"],
}
COLUMNS = ["seed", "suite", "case", "contender", "failure"] + list(FIGURES)


def rows_of(run, seed, failure, measured):
    for index, case in enumerate(run.cases):
        figures = measured[index] if index < len(measured) else {}
        kept = {name: f"{float(f'{figures[name]:.3g}'):.10g}" for name in SUITES[case.suite]
                if figures.get(name) is not None}
        yield {"seed": seed, "suite": case.suite, "case": case.name, "contender": case.contender or run.contender,
               "failure": failure[:120]} | kept


def append(path, rows):
    fresh = not path.exists()
    with path.open("a", newline="") as file:
        writer = csv.DictWriter(file, COLUMNS, lineterminator="\n")
        if fresh:
            writer.writeheader()
        writer.writerows(rows)


class Cell:
    """The runs of one contender in one case."""

    def __init__(self):
        self.rows = []

    def values(self, figure, seed=None):
        return [float(row[figure]) for row in self.rows if row[figure] and seed in (None, row["seed"])]

    def median(self, figure):
        return statistics.median(self.values(figure))


def load(path):
    """{suite: {(case, contender): Cell}}"""
    results = {suite: {} for suite in SUITES}
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            results[row["suite"]].setdefault((row["case"], row["contender"]), Cell()).rows.append(row)
    return {suite: cells for suite, cells in results.items() if cells}
