#!/usr/bin/env python3
"""The main job, with only the documented commands and the forwarding example.

A table is loaded. Readers on every host check every answer, while a script streams replacements and two operators race
loads, one of whom is killed. After a restart, every host must hold exactly the table that the verdicts imply.
"""
import argparse
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("gracetree")
parser.add_argument("forward_packets")
parser.add_argument("--stream-example", help="the program stream_changes, to run last")
parser.add_argument("--count", type=int, default=30_000, help="of generated rules")
parser.add_argument("--set", type=Path, help="in their place, SET.rules, with SET.trace and SET.expected")
parser.add_argument("--rule-bytes", type=int, default=256)
parser.add_argument("--heap", default="256MiB")
parser.add_argument("--hosts", type=int, default=2)
parser.add_argument("--readers", type=int, default=4, help="in all")
parser.add_argument("--rate", type=int, default=5000, help="replacements a second")
parser.add_argument("--seconds", type=float, default=4, help="that readers run; they start again until the race is over")
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
hosts = [f"host{index}" for index in range(options.hosts)]
began = time.monotonic()
children = []

# Each operator's file ends in a rule of its own, which comes too late to win any packet.
MARKS = {name: f"@0.0.0.0/0 0.0.0.0/0 {port} : {port} 0 : 65535 0xFD/0xFF" for port, name in enumerate(("patient", "doomed"))}


def say(text):
    print(f"{time.monotonic() - began:6.1f} s  {text}", flush=True)


def start(command, **how):
    children.append(subprocess.Popen([str(word) for word in command], text=True, **how))
    return children[-1]


def run(*words, **how):
    how.setdefault("stdout", subprocess.PIPE)
    process = start([options.gracetree, *words], **how)
    output = process.communicate()[0]
    assert process.returncode == 0, f"gracetree {words} gave {process.returncode}"
    return output


def make_input(folder):
    rules, trace = folder / "policy.rules", folder / "trace"
    if options.set:
        shutil.copy(f"{options.set}.rules", rules)
        lines = Path(f"{options.set}.trace").read_text().splitlines()
        winners = Path(f"{options.set}.expected").read_text().split()
        trace.write_text("".join(f"{' '.join(line.split()[:5])} {winner}\n" for line, winner in zip(lines, winners)))
        return rules, trace, len(rules.read_text().splitlines())
    generate = ["rules", "generate", "--count", options.count, "--seed", options.seed]
    with rules.open("w") as file:
        run(*generate, stdout=file)
    packets = start([options.gracetree, *generate, "--trace"], stdout=subprocess.PIPE)
    with trace.open("w") as file:
        start(["awk", f"NR % {options.count // 1_000_000 + 1} == 0"], stdin=packets.stdout, stdout=file).wait()
    return rules, trace, options.count


def start_load(rules, name, host, **how):
    source = start(["sh", "-c", 'cat "$0" && echo "$1"', rules, MARKS[name]], stdout=subprocess.PIPE)
    words = ["rules", "load", "-", "--rule-bytes", options.rule_bytes, "--host", host, "--wait", "--timeout", 60]
    load = start([options.gracetree, *words], stdin=source.stdout, **how)
    source.stdout.close()
    return load


class Stream(threading.Thread):
    """Gives rules the actions 1, 2, 3 and so on, through `rules apply`."""

    def __init__(self, count, verdicts):
        super().__init__(daemon=True)
        self.count, self.numbers, self.stop = count, [], threading.Event()
        words = ["rules", "apply", "-", "--host", hosts[-1], "--timeout", 60]
        self.apply = start([options.gracetree, *words], stdin=subprocess.PIPE, stdout=verdicts)

    def run(self):
        draw, since = random.Random(options.seed), time.monotonic()
        while not self.stop.wait(0.002):
            sent = len(self.numbers)
            due = min(int((time.monotonic() - since) * options.rate) - sent, options.rate)
            numbers = draw.choices(range(1, self.count + 1), k=due)
            self.numbers += numbers
            self.apply.stdin.write("".join(f"replace {n} action {a}\n" for a, n in enumerate(numbers, sent + 1)))
            self.apply.stdin.flush()
        self.apply.stdin.close()
        self.rate = len(self.numbers) / (time.monotonic() - since)


def check_table(host, rules, count, numbers):
    actions = {number: action for action, number in enumerate(numbers, 1)}
    edits = Counter(numbers)
    listing = start([options.gracetree, "rules", "list", "--host", host], stdout=subprocess.PIPE)
    with rules.open() as file:
        for number, line, listed in zip(range(1, count + 1), file, listing.stdout):
            match = " ".join(line.split()[:9]).upper().replace("X", "x") if options.set else line[:-1]
            end = f" action {actions.get(number, 0)} version {1 + edits.get(number, 0)}\n"
            assert listed.startswith(f"{number} {match} ") and listed.endswith(end), (host, listed, match, end)
    # The doomed load wins if it was the later one, and had reached its switch.
    last = list(itertools.islice(listing.stdout, 2))
    assert last in ([f"{count + 1} {mark} action 0 version 1\n"] for mark in MARKS.values()), last
    assert listing.wait() == 0
    return last[0]


def main(folder):
    rules, trace, count = make_input(folder)
    run("up", "--hosts", options.hosts, "--heap", options.heap)
    say(f"loading {count} rules")
    since = time.monotonic()
    say(run("rules", "load", rules, "--rule-bytes", options.rule_bytes, "--wait").strip())
    load_seconds = time.monotonic() - since

    race_over, verdicts_of_readers = threading.Event(), []

    def read():
        while not race_over.is_set():
            words = [options.forward_packets, trace, options.readers // len(hosts), options.seconds]
            verdicts_of_readers.extend(reader.wait() for reader in [start([*words, host]) for host in hosts])

    readers = threading.Thread(target=read, daemon=True)
    readers.start()
    with (folder / "verdicts").open("w") as verdicts:
        stream = Stream(count, verdicts)
    stream.start()
    time.sleep(options.seconds / 8)
    doomed, patient = start_load(rules, "doomed", hosts[0], stderr=subprocess.PIPE), start_load(rules, "patient", hosts[-1])
    if load_seconds < 5:
        time.sleep(load_seconds * random.Random(options.seed).uniform(0.6, 1))
    else:
        say(next(line for line in doomed.stderr if "building" in line or "earlier load" in line).strip())
    doomed.send_signal(signal.SIGKILL)
    say(f"the doomed operator ended with {doomed.wait()}")
    assert patient.wait() == 0
    say("the race is over")
    race_over.set()
    readers.join()
    assert set(verdicts_of_readers) == {0}
    stream.stop.set()
    stream.join()
    assert stream.apply.wait() == 0, Counter(line.split()[0] for line in (folder / "verdicts").open())
    revisions = [int(line.split()[1]) for line in (folder / "verdicts").open()]
    assert len(revisions) == len(stream.numbers) > 0 and revisions == sorted(set(revisions))
    say(f"{len(revisions)} replacements took effect, {stream.rate:.0f} a second")

    revision = run("rules", "revision")
    run("down")
    say("down")
    run("up", "--timeout", 300)
    say("up")
    marks, winners = set(), [line.split()[5] for line in trace.open()]
    for host in hosts:
        assert run("rules", "revision", "--host", host) == revision
        marks.add(check_table(host, rules, count, stream.numbers))
        assert run("rules", "lookup", trace, "--host", host).split() == winners
    assert len(marks) == 1
    say("every host has the right table")
    if options.stream_example:
        assert start([options.stream_example, count, 1000, 1]).wait() == 0
        assert int(run("rules", "revision")) == int(revision) + 1000


if options.set and not Path(f"{options.set}.rules").exists():
    sys.exit(77)
with tempfile.TemporaryDirectory(prefix="gracetree-main-job-") as name:
    os.environ["GRACETREE_CLUSTER"] = f"{name}/cluster/cluster.toml"
    try:
        main(Path(name))
    finally:
        for child in children:
            child.kill()
        subprocess.run([options.gracetree, "down", "--erase"], stdout=subprocess.DEVNULL, check=False)
