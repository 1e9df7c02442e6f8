"""Markdown tables of the results: the median of the runs, with the worst in brackets."""

import statistics


def time(microseconds):
    for unit, scale in (("s", 1e6), ("ms", 1e3)):
        if microseconds >= scale:
            return f"{microseconds / scale:.3g} {unit}"
    return f"{microseconds:.3g} µs"


# Figure: heading, format, and which of several runs is the worst.
COLUMNS = {
    "p50_us": ("Retire-to-free p50", time, max),
    "p99_us": ("Retire-to-free p99", time, max),
    "late_p99_us": ("Writer late p99", time, max),
    "sync_p50_us": ("`synchronize` p50", time, max),
    "cpu_cores": ("Tracker cores", "{:.2f}".format, max),
    "reads_m": ("M reads/s", "{:.0f}".format, min),
    "reads_vs_none": ("Reads against `none`", "{:.1%}".format, min),
    "replaces_k": ("k replacements/s", "{:.0f}".format, min),
    "section_ns": ("ns a section", "{:.1f}".format, max),
}
LATENCY = ["p50_us", "p99_us", "late_p99_us", "cpu_cores"]
SHOWN = {
    "own-cores": ["sync_p50_us"] + LATENCY,
    "idle-scaling": LATENCY,
    "paired-reads": ["reads_vs_none", "p99_us"],
    "sections": ["section_ns"],
    "retirements": ["replaces_k", "reads_m"],
    "checker": ["reads_m", "replaces_k", "late_p99_us"],
    "kills": LATENCY[:3],
}


def values(runs, figure):
    return [run[figure] for run in runs if figure in run]


def summary(runs, figure):
    _, show, worst = COLUMNS[figure]
    found = values(runs, figure)
    if len(found) < 2:
        return show(found[0]) if found else "-"
    return f"{show(statistics.median(found))} ({show(worst(found))})"


def add_section_times(cells, readers=24):
    for (case, _), runs in cells.items():
        for run in runs:
            if run.get("reads_m"):
                run["section_ns"] = 1e3 * readers * int(case.split()[1]) / run["reads_m"]


def table(suite, cells):
    if suite == "sections":
        add_section_times(cells)
    figures = SHOWN.get(suite, LATENCY + ["reads_m", "replaces_k"])
    cases = any(case for case, _ in cells)
    rows = [["Case"] * cases + ["Tracker"] + [COLUMNS[figure][0] for figure in figures] + ["Runs ok"]]
    rows.append(["---"] * len(rows[0]))
    for (case, contender), runs in cells.items():
        passed = f"{sum(values(runs, 'ok')):.0f} of {len(runs)}"
        rows.append([case] * cases + [contender] + [summary(runs, figure) for figure in figures] + [passed])
    return "".join("| " + " | ".join(row) + " |\n" for row in rows)
