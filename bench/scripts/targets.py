"""The one-host targets, judged from the results.

A target is a bound on one figure of gracetree's, or on its ratio to the same figure of another cell. The ratio is
taken in each round, between runs with the same seed, and the verdict goes by the median round.
"""

import dataclasses
import math
import statistics

from results import FIGURES, number
from runs import BASELINE, OURS
from suites import BEST_PEER, PEERS


@dataclasses.dataclass(frozen=True)
class Target:
    text: str
    suite: str
    case: str
    figure: str
    bound: float
    rival: tuple = None  # a case and a contender


def best_tuned_peer(results, suite):
    """The key of the `tuned` peer with the lowest median p99."""
    names = [f"{peer}/tuned" for peer in PEERS]
    cells = {key: cell for key, cell in results.get(suite, {}).items() if cell.values("p99_us") and key[1] in names}
    return min(cells, key=lambda key: cells[key].median("p99_us"), default=("", "no peer"))


def targets(results):
    for case in ("day", "night"):
        yield Target(f"Wide, {case}: p99 half of DPDK's (the project's aim)", "wide", case, "p99_us", 0.5, (case, BEST_PEER))
        yield Target(f"Wide, {case}: p50 no worse than DPDK's", "wide", case, "p50_us", 1, (case, BEST_PEER))
        yield Target(f"Wide, {case}: reads no fewer than DPDK's", "wide", case, "reads_m", 1, (case, BEST_PEER))
    yield Target("Wide: an expedited flood at most doubles p99", "wide", "day, with 250,000 expedited a second",
                 "p99_us", 2, ("day", OURS))
    for suite in ("day", "night"):
        tuned = best_tuned_peer(results, suite)
        yield Target(f"{suite.title()}: p50 half the best `tuned` peer's", suite, "", "p50_us", 0.5, tuned)
        yield Target(f"{suite.title()}: at half that peer's CPU", suite, "", "cpu_cores", 0.5, tuned)
        yield Target(f"{suite.title()}: p99 no worse than that peer's", suite, "", "p99_us", 1, tuned)
        yield Target(f"{suite.title()}: p99 half that peer's (the project's aim)", suite, "", "p99_us", 0.5, tuned)
        yield Target(f"{suite.title()}: p99 no worse than the last release's", suite, "", "p99_us", 1, ("", BASELINE))
    yield Target("Day: p99 under 1 ms", "main-job", "day for 10 s", "p99_us", 1000)
    for count, bound, share in (("4096", 0.5, "half"), ("16384", 0.2, "a fifth of")):
        yield Target(f"Own cores, {int(count):,} registered: `synchronize` p50 {share} DPDK's", "own-cores", count,
                     "sync_p50_us", bound, (count, BEST_PEER))
    for figure, name in (("p50_us", "p50"), ("p99_us", "p99"), ("cpu_cores", "CPU")):
        yield Target(f"From 256 to 16,384 registered, {name} grows at most 25%", "idle-scaling", "16384", figure, 1.25,
                     ("256", OURS))
    for case in ("wide day", "wide night", "day", "night", "own cores"):
        yield Target(f"Reads at 97% of `none`: {case}", "paired-reads", case, "reads_vs_none", 0.97)
    for burst in (32, 256):
        yield Target(f"Lookups at half the floor, burst {burst}", "classification",
                     f"as generated, skew 0.99, burst {burst}", "of_floor", 0.5)
    yield Target("1,000 M lookups a second", "classification", "as generated, skew 0.99, burst 256", "reads_m", 1000)
    yield Target("1,000 k replacements a second", "writers", "4 writers", "replaces_k", 1000)
    for group, how in ((1, "one at a time"), (64, "in groups of 64")):
        case = f"writers 4, group {group}"
        yield Target(f"Bare retirements at twice Concurrency Kit's rate, {how}", "retirements", case, "frees_m", 2,
                     (case, "ck"))
    for victim in ("a reader process", "a writer process"):
        yield Target(f"100 ms after {victim} is killed, p99 within twice the usual", "kills", victim, "p99_us", 2,
                     ("nobody", OURS))
    yield Target("Under a flood of expedited requests, p99 within twice the usual", "expedited", "250,000 a second",
                 "p99_us", 2, ("0 a second", OURS))
    for suite, case in (("main-job", "day for 10 s"), ("night", ""), ("writers", "4 writers")):
        yield Target(f"Writers under 1 ms late at p99: {case or suite}", suite, case, "late_p99_us", 1000)
    for case, contender in results.get("variations", {}):
        if contender == OURS:
            yield Target(f"With {case}: p99 no worse than tuned DPDK's", "variations", case, "p99_us", 1,
                         (case, f"{BEST_PEER}/tuned"))
            yield Target(f"With {case}: writers under 1 ms late at p99", "variations", case, "late_p99_us", 1000)


def judge(target, cells):
    """A row of the table: the target, the median figures, each round's result, and the verdict."""
    figure = FIGURES[target.figure]
    ours, rival = cells.get((target.case, OURS)), cells.get(target.rival)
    if not all(cell and cell.values(target.figure) for cell in [ours] + [rival] * bool(target.rival)):
        return [target.text, "-", "-", "Not measured"]
    medians = figure.show(ours.median(target.figure))
    rounds = ours.values(target.figure)
    if rival:
        name = target.rival[0] if target.rival[1] == OURS else target.rival[1]
        medians += f" against {figure.show(rival.median(target.figure))} ({name})"
        theirs = [statistics.median(rival.values(target.figure, row["seed"]) or rival.values(target.figure))
                  for row in ours.rows if row[target.figure]]
        rounds = [own / other if other else math.inf for own, other in zip(rounds, theirs)]

    def meets(value):
        return figure.worst(value, target.bound) == target.bound

    verdict = "Met" if all(map(meets, rounds)) else "Met at the median" if meets(statistics.median(rounds)) else "**Missed**"
    if any(row["failure"] for row in ours.rows):
        verdict += "; **a run failed**"
    return [target.text, medians, ", ".join(number(value) + "×" if rival else figure.show(value) for value in rounds), verdict]


def verdicts(results):
    return [["Target", "Medians", "Each round", "Verdict"]] + [
        judge(target, results.get(target.suite, {})) for target in targets(results)]
