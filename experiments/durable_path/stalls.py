#!/usr/bin/env python3
"""Reads `dump` and `perf.data`, as `reload` leaves them. For the longest waits, prints where each thread ran and where it slept longest."""
import collections
import os
import re
import struct
import subprocess

SHOWN = int(os.environ.get("SHOWN", 3))
PLUMBING = re.compile(r"schedule|perf_|trace|syscall|SYSCALL|__x64|unknown|asm_|sysvec|irq")


def short(symbol: str) -> str:
    return "::".join(re.sub(r"<.*>|\(anonymous namespace\)", "", symbol).split("::")[-2:])[:30]


changes = sorted(((done - due) / 1e9, due / 1e9, done / 1e9) for _, due, done in struct.iter_unpack("qqq", open("dump", "rb").read()))
stalls: list[tuple[float, float]] = []
for _, due, done in reversed(changes):
    if len(stalls) < SHOWN and all(done < began - 0.1 or due > ended + 0.1 for began, ended in stalls):
        stalls.append((due, done))
last = max(each[2] for each in changes)
for began, ended in stalls:
    command = f"perf script -i /dev/shm/perf.data -F comm,pid,tid,time,event,ip,sym --no-inline --time {began - 0.005:.6f},{ended:.6f}"
    ran: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    asleep: dict[str, tuple[float, list[str]]] = {}
    slept: dict[str, tuple[float, str]] = {}
    for event in subprocess.run(command.split(), capture_output=True, text=True).stdout.split("\n\n"):
        head, *frames = event.strip().split("\n")
        if not (found := re.match(r"(.*?)\s+(\d+)/(\d+)\s+([\d.]+):\s+(\S+)", head)) or found[2] == "0":
            continue
        thread, at = f"{found[1].removeprefix('gt-')}.{found[2][-2:]}.{found[3][-2:]}", float(found[4])
        names = [short(name) for frame in frames if not PLUMBING.search(name := frame.split(None, 1)[-1])]
        if thread in asleep:
            since, where = asleep.pop(thread)
            slept[thread] = max(slept.get(thread, (0, "")), (at - since, "<".join(where[:4])))
        if found[5].startswith("sched"):
            asleep[thread] = at, names
        else:
            ran[thread]["<".join(names[:2])] += 2
    print(f"== {(ended - began) * 1e3:.0f} ms, {last - began:.2f} s before the end")
    for thread, counts in sorted(ran.items(), key=lambda each: -each[1].total())[:7]:
        if counts.total() > (ended - began) * 200:
            print(thread, counts.total(), *(f"{name} {ms}" for name, ms in counts.most_common(2)))
    for thread, (seconds, how) in slept.items():
        if seconds > (ended - began) / 3 and not re.search("nanosleep|poll|kthread", how):
            print(thread, f"slept {seconds * 1e3:.0f}", "futex" if "futex" in how else how)
