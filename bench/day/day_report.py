"""Has the day's records judged, and prints the figures."""
import json
from collections import Counter
from pathlib import Path
from typing import Any

from day_cluster import Cluster, depth, index_of, run

Period = tuple[str, int, int, str]  # Its name, start, end and remark.

PERF_ENDS_NS = 500_000_000
STEPS = ("sent", "verdict", "first", "half", "most", "readers", "healthy", "in_force")


def judge(cluster: Cluster, periods: list[Period], writers: list[str]) -> list[Any]:
    lines = [f"writer {index_of(host)}" for host in writers]
    lines += [f"fault {index_of(host)} {began} {ended}" for host, began, ended in cluster.faults]
    lines += [f"period {name} {began} {ended}" for name, began, ended, _ in periods]
    lines += [f"flush - {began} {ended}" for began, ended in sorted(cluster.flushes)]
    said = run(*cluster.client, "judge", *cluster.shape, len(cluster.hosts), stdin="\n".join(lines))
    return [{**json.loads(line), "began_ns": began, "seconds": (ended - began) / 1e9, "remark": remark}
            for line, (_, began, ended, remark) in zip(said.splitlines(), periods)]


def figure(milliseconds: float) -> str:
    return f"{milliseconds:4.{2 if milliseconds < 9.99 else 1 if milliseconds < 99.9 else 0}f}"


def four_times(row: Any, step: str) -> str:
    return " ".join(map(figure, row.get(step, [float("nan")] * 4)))


def report_steps(row: Any, parents: dict[str, str | None], writers: list[str]) -> None:
    print(f"{row['name']:9} p50  p99 99.9  max  mean of the quickest 90%; of the slowest 1%")
    for step in *STEPS, *(["flushing"] if row["flushing"][-1] else []):
        print(f"{step:9}{four_times(row, step)}  {figure(row['mean_of_most_' + step])} {figure(row['mean_of_slowest_' + step])}")
    last = Counter[str]()
    for host, count in zip(parents, row["last_hosts"]):
        last[f"level {depth(parents, host)}{', writing' if host in writers else ''}"] += count
    print("last to have it:", "; ".join(f"{kind} {count / last.total():.0%}" for kind, count in last.most_common()),
          f"(no host over {max(row['last_hosts']) / last.total():.0%})")


def report(rows: list[Any]) -> None:
    print(f"{'':15}{'readers have it':21}{'healthy wait':20}refused left-out")
    for row in rows:
        left_out = 100 * row.get("left_out", 0) / max(row.get("changes", 0) - row.get("refused", 0), 1)
        print(f"{row['name']:15}{four_times(row, 'readers')}  {four_times(row, 'healthy')} {row.get('refused', 0):6} "
              f"{left_out:6.3f}% {row['remark']}".rstrip())


def conclude(cluster: Cluster, periods: list[Period], parents: dict[str, str | None], writers: list[str], reads: int,
             wrong: list[str]) -> int:
    """The last period is the whole day. Returns the exit status."""
    if cluster.flushes:  # perf's own start and end disturb the changes, so only the time that it recorded counts.
        periods = [(name, min(cluster.flushes)[0] + PERF_ENDS_NS, max(cluster.flushes)[0] - PERF_ENDS_NS, remark) if name == "profile"
                   else (name, began, ended, remark) for name, began, ended, remark in periods]
    rows = judge(cluster, periods, writers)
    Path("figures.json").write_text(json.dumps({"writers": writers, "parents": parents, "periods": rows}))
    for row in rows if cluster.options.steps else ():
        if row["name"] in ("calm", "profile"):
            report_steps(row, parents, writers)
    report(rows)
    if unfinished := rows[-1].get("unfinished"):
        wrong.append(f"{unfinished} changes never reached a healthy host, or their wait failed")
    print(f"{len(parents)} hosts, {rows[-1]['changes']} changes in {rows[-1]['seconds']:.0f} s, {reads} answers checked:",
          "WRONG: " + "; ".join(wrong) if wrong else "all right")
    return 1 if wrong else 0
