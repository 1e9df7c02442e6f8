"""The event `profile`: a calm period in which perf and the scheduler's counts show where each thread's time goes."""
import os
import re
import time
from collections import Counter, defaultdict
from pathlib import Path

from day_cluster import Cluster, run

FLUSHES = ("fsync", "fdatasync")
# A sample is of the first kind that its call chain matches. A flush is timed whole, with its wait for the disk.
KINDS = {"in a flush": "sys_f(data)?sync", "writing": "sys_pwrite|ext4_|xfs_",
         "sending": "sock_|tcp_|unix_stream|net_rx_action|libssl|epoll", "computing": ""}
LEAST_SHARE = 0.04


def watched(cluster: Cluster) -> dict[int, str]:
    """The processes on a change's way, with their roles."""
    root, writer, parents = cluster.root(), cluster.observer(), cluster.parents()
    roles = {writer: "origin", root: "root"}
    roles |= {name: "standby" for name in [each for each in cluster.coordinators if each != root][:1]}
    roles |= {name: "relay" for name in [each for each in cluster.hosts if each in parents.values() and not parents[each]][:1]}
    found = {cluster.writers[writer].pid: "writer"}
    for name in *cluster.coordinators, *roles:
        agent, *children = cluster.processes(name)
        role = roles.get(name, "standby2")
        found |= {agent: role, **dict.fromkeys(children, role + "-etcd")}
    return found


def scheduled(processes: dict[int, str]) -> dict[int, tuple[str, int, int]]:
    """For each thread: its name, and its nanoseconds on a core and in a queue for one. etcd's threads count as one."""
    threads = {}
    for pid, role in processes.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            ran, queued, _ = map(int, (task / "schedstat").read_text().split())
            name = (task / "comm").read_text().strip()
            threads[int(task.name)] = role if role.endswith("etcd") else f"{role}/{name.removeprefix('gracetree-')}", ran, queued
    return threads


def stolen_ticks() -> int:
    return int(Path("/proc/stat").read_text().split()[8])


def kinds_of_work() -> dict[int, Counter[str]]:
    kinds: dict[int, Counter[str]] = defaultdict(Counter)
    samples = run("perf", "script", "-i", "perf.data", "-F", "tid,event,ip,sym,dso")
    for thread, chain in re.findall(r"(?m)^ *(\d+) +cpu-clock.*\n((?:\t.*\n)*)", samples):
        kinds[int(thread)][next(kind for kind, words in KINDS.items() if re.search(words, chain))] += 1
    return kinds


def flushes() -> list[tuple[int, int, int]]:
    """Each one's thread, start and end."""
    began, found = {}, []
    for line in run("perf", "script", "-i", "perf.data", "--ns", "--hide-call-graph", "-F", "tid,time,event").splitlines():
        thread, at, event = line.split()[:3]
        if "sys_enter" in event:
            began[thread] = int(at.strip(":").replace(".", ""))
        elif "sys_exit" in event and thread in began:
            found.append((int(thread), began.pop(thread), int(at.strip(":").replace(".", ""))))
    return found


def profile(cluster: Cluster) -> str:
    return record(cluster, watched(cluster))


def record(cluster: Cluster, processes: dict[int, str]) -> str:
    before, stolen, began = scheduled(processes), stolen_ticks(), time.monotonic_ns()
    calls = ",".join(f"syscalls:sys_{edge}_{call}" for call in FLUSHES for edge in ("enter", "exit"))
    run("perf", "record", "-k", "mono", "-e", "cpu-clock/freq=499,call-graph=fp/", "-e", calls, "--no-buildid", "--no-bpf-event",
        "-o", "perf.data", "-C", ",".join(map(str, os.sched_getaffinity(0))), "--", "sleep", cluster.options.calm_s)
    after, lasted, stolen = scheduled(processes), time.monotonic_ns() - began, stolen_ticks() - stolen
    cluster.afterwards.append(lambda: report(cluster, before, after, lasted))
    return f"{10 * stolen} ms stolen"


def report(cluster: Cluster, before: dict[int, tuple[str, int, int]], after: dict[int, tuple[str, int, int]], lasted: int) -> None:
    shares: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    lengths = defaultdict(list)
    kinds = kinds_of_work()
    for thread in before.keys() & after.keys():
        name, ran, queued = after[thread]
        for kind, count in kinds[thread].items():
            shares[name][kind] += (ran - before[thread][1]) / lasted * count / kinds[thread].total()
        shares[name]["queued"] += (queued - before[thread][2]) / lasted
    for thread, began, ended in flushes():
        name = after.get(thread, ("",))[0]
        shares[name]["flushing"] += (ended - began) / 1e9 / cluster.options.calm_s
        lengths[name].append((ended - began) / 1e6)
        if name.endswith("etcd") or name.startswith("root/") and len(cluster.coordinators) == 1:
            cluster.flushes.append((began, ended))
    print("% of a core      compute send disk queued; flushes a second, p50 and p99 ms")
    for name, share in sorted(shares.items()):
        if not name or "standby2" in name or sum(share.values()) < LEAST_SHARE:
            continue
        flushed, disk = sorted(lengths[name]), share["writing"] + share["flushing"]
        print(f"{name:20}" + "".join(f"{100 * each:5.0f}" for each in (share["computing"], share["sending"], disk, share["queued"])),
              f"{len(flushed) / cluster.options.calm_s:.0f} {flushed[len(flushed) // 2]:.2f} {flushed[len(flushed) * 99 // 100]:.2f}"
              if share["flushing"] > LEAST_SHARE else "")
