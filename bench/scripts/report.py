"""Writes targets.md, tables.md and the plots from results.csv."""

import results
import targets

ORIGIN = "Written by `bench/scripts/run` from `results.csv`."


def markdown(rows):
    return "".join("| " + " | ".join(row) + " |\n" for row in [rows[0], ["---"] * len(rows[0])] + rows[1:])


def summary(cell, name):
    figure = results.FIGURES[name]
    found = cell.values(name)
    if len(found) < 2:
        return figure.show(found[0]) if found else "-"
    return f"{figure.show(cell.median(name))} ({figure.show(figure.worst(found))})"


def table(suite, cells):
    figures = results.SUITES[suite]
    named = any(case for case, _ in cells)
    rows = [["Case"] * named + ["Tracker"] + [results.FIGURES[name].heading for name in figures] + ["Runs ok"]]
    for (case, contender), cell in cells.items():
        passed = f"{sum(not row['failure'] for row in cell.rows)} of {len(cell.rows)}"
        rows.append([case] * named + [contender] + [summary(cell, name) for name in figures] + [passed])
    return markdown(rows)


def write(folder, order):
    """`order` lists each (suite, case, contender) as the tables should."""
    import plots  # Only this step needs matplotlib.

    found = results.load(folder / "results.csv")
    text = f"# Benchmark tables\n\n{ORIGIN} Each figure is the median of the runs, with the worst in brackets.\n"
    failures = [["Suite", "Case", "Tracker", "Seed", "Why"]]
    for suite, unordered in found.items():
        keys = [key[1:] for key in order if key[0] == suite and key[1:] in unordered]
        cases = [case for case, _ in keys]
        cells = {key: unordered[key] for key in sorted(keys, key=lambda key: cases.index(key[0]))} | unordered
        text += f"\n## {suite}\n\n"
        if plots.draw(suite, cells, folder / f"{suite}.svg"):
            text += f"![{suite}]({suite}.svg)\n\n"
        text += table(suite, cells)
        failures += [[suite, *key, row["seed"], row["failure"].replace("|", "/")]
                     for key, cell in cells.items() for row in cell.rows if row["failure"]]
    text += "\n## Runs that failed\n\n" + (markdown(failures) if failures[1:] else "None.\n")
    (folder / "tables.md").write_text(text, encoding="utf-8")
    (folder / "targets.md").write_text(
        f"# Targets on one host\n\n{ORIGIN} A ratio (×) is gracetree's figure over the other's, in the same round.\n\n"
        + markdown(targets.verdicts(found)), encoding="utf-8")
