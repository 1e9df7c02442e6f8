"""Plots of the results. Marks are medians, and bars span the runs."""

import statistics

import matplotlib

matplotlib.use("svg")
matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "gracetree", "font.size": 9})
from matplotlib import pyplot

from results import FIGURES
from runs import OURS


def spread(found):
    middle = statistics.median(found)
    return middle, [[middle - min(found)], [max(found) - middle]]


def ranking(cells, figures):
    """A row for each cell and a panel for each figure."""
    cells = {key: cell for key, cell in cells.items() if all(map(cell.values, figures))}
    picture, panels = pyplot.subplots(1, len(figures), sharey=True, squeeze=False, layout="constrained",
                                      figsize=(3 + 3 * len(figures), 0.9 + 0.21 * len(cells)))
    for panel, figure in zip(panels[0], figures):
        for row, ((_, contender), cell) in enumerate(cells.items()):
            middle, bar = spread(cell.values(figure))
            panel.errorbar(middle, row, xerr=bar, fmt="o", color="tab:green" if contender == OURS else "tab:gray")
        timed = figure.endswith("_us")
        panel.set(xscale="log" if timed else "linear",
                  xlabel=FIGURES[figure].heading.replace("`", "") + " (µs)" * timed)
        panel.grid(alpha=0.3)
    panels[0][0].set_yticks(range(len(cells)), [": ".join(filter(None, key)) for key in cells])
    panels[0][0].invert_yaxis()
    return picture


def scaling(cells, figures):
    """A line for each contender, over the number of processors."""
    picture, panels = pyplot.subplots(1, len(figures), figsize=(3 * len(figures), 3), layout="constrained")
    for panel, figure in zip(panels, figures):
        lines = {}
        for (case, contender), cell in cells.items():
            if found := cell.values(figure):
                lines.setdefault(contender, {})[int(case)] = statistics.median(found)
        for contender, points in lines.items():
            panel.plot(list(points), list(points.values()), "o-", label=contender)
        panel.set(xscale="log", xlabel="Processors",
                  ylabel=FIGURES[figure].heading + " (µs)" * figure.endswith("_us"),
                  yscale="linear" if figure == "cpu_cores" else "log")
        panel.grid(alpha=0.3)
    panels[0].legend()
    return picture


PLOTS = {
    "day": (ranking, ["p99_us", "cpu_cores"]),
    "night": (ranking, ["p99_us", "cpu_cores"]),
    "own-cores": (ranking, ["sync_p50_us", "p99_us"]),
    "idle-scaling": (scaling, ["p50_us", "p99_us", "cpu_cores"]),
    "paired-reads": (ranking, ["reads_vs_none"]),
    "classification": (ranking, ["reads_m", "of_floor"]),
    "retirements": (ranking, ["frees_m"]),
    "variations": (ranking, ["p99_us", "late_p99_us", "cpu_cores"]),
}


def draw(suite, cells, path):
    """Whether the suite has a plot."""
    if suite not in PLOTS:
        return False
    kind, figures = PLOTS[suite]
    picture = kind(cells, figures)
    picture.savefig(path, metadata={"Date": None})
    pyplot.close(picture)
    return True
