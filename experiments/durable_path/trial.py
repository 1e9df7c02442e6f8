#!/usr/bin/env python3
"""trial.py DRIVER... -- TRACE_S ROUNDS PHASE_S VARIANT...

Runs the driver against a running cluster. First perf records each leg and each call that touches the disk, and then the
variants take turns. A variant is words such as h=1,s=1, or `-`. The driver writes due, accepted and in force to `dump`.
"""
import array
import bisect
import collections
import mmap
import os
import re
import statistics
import struct
import subprocess
import sys
import time

CALLS = "fdatasync", "fsync", "sync_file_range", "unlink", "ftruncate"
LEGS = "admit", "send", "at root", "propose", "commit", "at host", "applied", "complete", "freed", "client"


def set_knobs(variant: str) -> None:
    values = array.array("i", [0] * 128)
    for letter, value in re.findall(r"(\w)=(\d+)", variant):
        values[ord(letter)] = int(value)
    knobs[:512] = values.tobytes()


def part(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))] if values else 0


def between(began: float, ended: float) -> list[tuple[int, float, float]]:
    return changes[bisect.bisect(dues, began):bisect.bisect(dues, ended)]


def read_trace() -> tuple[dict[int, list[tuple[int, float]]], dict[str, list[tuple[float, float]]]]:
    marks, spans, opened = collections.defaultdict(list), collections.defaultdict(list), {}
    script = subprocess.run("perf script -i perf.data --ns -F comm,tid,time,event,trace".split(), capture_output=True, text=True).stdout
    for line in script.splitlines():
        if not (found := re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+syscalls:sys_(enter|exit)_(\w+):(.*)", line)):
            continue
        thread, tid, at, way, call, rest = found.groups()
        at = float(at) * 1e3
        if call == "getpriority":
            kind, value = (int(each, 16) for each in re.findall(r"0x(\w+)", rest))
            marks[kind - 100].append((value, at))
        elif way == "enter":
            opened[tid] = at, "".join(re.findall(r"fd: 0x0*(\w+)", rest)) if thread == "etcd" else ""
        elif tid in opened:
            began, descriptor = opened.pop(tid)
            spans[f"{thread}.{call[:6]}{descriptor}"].append((began, at))
    spans["history.work"] = [(a[1], b[1]) for a, b in zip(marks[20], [each for each in marks[21] if each[1] > marks[20][0][1]])]
    return marks, spans


def explain(began: float, ended: float) -> None:
    marks, spans = read_trace()
    traced = between(began, ended)
    cut = part([done - due for _, due, done in traced], 0.99)
    slowest = [each for each in traced if each[2] - each[1] >= cut]
    print(f"traced {part([c[2] - c[1] for c in traced], .5):.2f}/{cut:.2f}; call: a second, p50/p99 ms, % of all and of slowest 1% that overlap")
    for name, each in sorted(spans.items()):
        each.sort()
        starts, took = [span[0] for span in each], [b - a for a, b in each]

        def overlap(some: list[tuple[int, float, float]]) -> float:
            return 100 * sum((i := bisect.bisect(starts, done)) > 0 and each[i - 1][1] > due for _, due, done in some) / len(some)

        if sum(took) > 2:
            print(f"{name} {len(each) * 1e3 / (ended - began):.1f} {part(took, .5):.2f}/{part(took, .99):.1f}",
                  f"{overlap(traced):.0f} {overlap(slowest):.0f}")
    positions = {sequence: position for (sequence, _), (position, _) in zip(marks[5], marks[6])}
    committed = sorted(positions)
    for of_kind in marks.values():
        of_kind.sort()

    def path(index: int, due: float, done: float) -> list[float]:
        last = committed[bisect.bisect_left(committed, index)]
        keys = [(kind, index) for kind in (1, 2, 3, 4, 5, 7)] + [(kind, positions[last]) for kind in (8, 9, 10)]
        times = [due, *(marks[kind][bisect.bisect_left(marks[kind], (key, 0))][1] for kind, key in keys), done]
        return [b - a for a, b in zip(times, times[1:])]

    for title, some in ("all", traced[::7]), ("slowest", slowest):
        legs = list(zip(*(path(*each) for each in some)))
        print(title, ", ".join(f"{name} {statistics.mean(leg):.2f}" for name, leg in zip(LEGS, legs)))
    # Inside a commit: until the first of etcd's flushes begins, until the second has ended, and the rest.
    flushes = sorted(span for name, each in spans.items() if name.startswith("etcd.fdatas") and len(each) > len(committed) / 3 for span in each)
    inside = []
    for sequence, proposed in marks[4] if flushes else []:
        if (i := bisect.bisect_left(marks[5], (sequence, 0))) < len(marks[5]):
            answered = marks[5][i][1]
            own = flushes[bisect.bisect(flushes, (proposed, 0)):bisect.bisect(flushes, (answered, 0))]
            if len(own) >= 2:
                inside.append((own[0][0] - proposed, own[1][0] - own[0][0], own[1][1] - own[1][0], answered - own[1][1]))
    if inside:
        print("to 1st flush, to 2nd, 2nd flush, to answer:", *(f"{part(list(leg), .5):.2f}/{statistics.mean(leg):.2f}" for leg in zip(*inside)))


split = sys.argv.index("--")
trace_s, rounds, phase_s = map(float, sys.argv[split + 1:split + 4])
variants = sys.argv[split + 4:]
knobs = mmap.mmap(os.open("/tmp/knobs", os.O_RDWR), 4096)
seconds = 4 + trace_s + rounds * len(variants) * (phase_s + 0.2)
driver = subprocess.Popen([*sys.argv[1:split], "50000:1", f"50000:{seconds}"], stdout=subprocess.PIPE, text=True)
assert driver.stdout is not None
driver.stdout.readline()
if trace_s:
    set_knobs("m=1")
    events = ["syscalls:sys_enter_getpriority", *(f"syscalls:sys_{way}_{call}" for call in CALLS for way in ("enter", "exit"))]
    cores = os.environ["CORES"]
    subprocess.run(["perf", "record", "-o", "perf.data", "-q", "-k", "mono", "-m", "2048",
                    "-e", ",".join(events), "-C", cores, "sleep", str(trace_s)])
windows = collections.defaultdict(list)
for _ in range(int(rounds)):
    for variant in variants:
        set_knobs(variant)
        time.sleep(0.2)
        began = time.monotonic() * 1e3
        time.sleep(phase_s)
        windows[variant].append((began, time.monotonic() * 1e3))
set_knobs("")
driver.communicate()
changes = [(index, due / 1e6, done / 1e6) for index, due, done in sorted(struct.iter_unpack("qqq", open("dump", "rb").read()))]
dues = [each[1] for each in changes]
for variant, each in windows.items():
    phases = [[done - due for _, due, done in between(*window)] for window in each]
    print(variant, *(f"{part(phase, .5):.2f}/{part(phase, .99):.1f}" for phase in phases))
if trace_s:
    times = [at for _, at in read_trace()[0][5]]
    explain(min(times) + 100, max(times) - 100)
