#!/usr/bin/env python3
"""The main job, with only the documented commands and the examples.

A table is loaded. Readers on every host check every answer's rule and action, while a script streams replacements and two
operators race loads, one of whom is killed. After `down` and `up`, every host must hold exactly the table that the verdicts imply.

At the customer's size, from the installed package: main_job.py --count 43000000 --hosts 1 --readers 4096 --rate 50000
"""
import argparse
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--build", type=lambda path: Path(path).resolve(), help="a build directory, in place of the installed package")
parser.add_argument("--count", type=int, default=30_000, help="of generated rules")
parser.add_argument("--set", type=Path, help="in their place, SET.rules, with SET.trace and SET.expected")
parser.add_argument("--rule-bytes", type=int, default=256)
parser.add_argument("--hosts", type=int, default=2)
parser.add_argument("--readers", type=int, default=4, help="in all")
parser.add_argument("--unpinned", action="store_true", help="every reader of every host may run on every core")
parser.add_argument("--no-stalls", action="store_true", help="fail if a reader is named as stalled, which needs a quiet machine")
parser.add_argument("--rate", type=int, default=5000, help="replacements a second")
parser.add_argument("--seconds", type=float, default=1, help="of streaming before the race, and again after it")
parser.add_argument("--careless", type=int, default=0, metavar="STEPS",
                    help="after the race, the careless operator takes this many steps, and replaces the authority")
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
gracetree = options.build / "gracetree" if options.build else "gracetree"
hosts = [f"host{index}" for index in range(options.hosts)]
began = time.monotonic()
children = []

HANG_SECONDS = 300  # Only ends a run that has failed.
# Each operator's file ends in a rule of its own, which wins no packet.
MARKS = {name: f"@0.0.0.0/0 0.0.0.0/0 {port} : {port} 0 : 65535 0xFD/0xFF" for port, name in enumerate(("patient", "doomed"))}


def seal(number, version):
    return (number * 0x9E3779B1 + version * 0x85EBCA6B + 1) & 0xFFFFFFFF


def say(text):
    print(f"{time.monotonic() - began:6.1f} s  {text}", flush=True)


def start(*command, **how):
    children.append(subprocess.Popen([str(word) for word in command], text=True, **how))
    return children[-1]


def run(*words, **how):
    how.setdefault("stdout", subprocess.PIPE)
    process = start(gracetree, *words, **how)
    output = process.communicate()[0]
    assert process.returncode == 0, f"gracetree {words} gave {process.returncode}: {output}"
    return output


def status(host):
    return json.loads(run("status", "--json", "--host", host))


def example(name, folder):
    """Builds an installed example as the manual does."""
    if options.build:
        return options.build / f"example_{name}"
    subprocess.run(["sh", "-c", 'c++ -std=c++20 -O2 "$(pkg-config --variable=prefix gracetree)/share/doc/gracetree/examples/$0.cpp" '
                    '$(pkg-config --cflags --libs gracetree-classifier) -o "$0"', name], cwd=folder, check=True)
    return folder / name


class Policy:
    """A rule file with sealed actions, a command that prints its matches alone, and a trace with the winners."""

    def __init__(self, folder):
        self.file, self.trace = folder / "policy.rules", folder / "packets.trace"
        if options.set:
            rules = Path(f"{options.set}.rules")
            self.matches, self.count = ["cat", rules], len(rules.read_text().splitlines())
            self.file.write_text("".join(f"{number} {self.as_listed(line)} action {seal(number, 1)} version 1\n"
                                         for number, line in enumerate(rules.open(), 1)))
            winners = Path(f"{options.set}.expected").read_text().split()
            self.trace.write_text("".join(f"{' '.join(line.split()[:5])} {winner}\n"
                                          for line, winner in zip(open(f"{options.set}.trace"), winners)))
            return
        self.matches, self.count = [gracetree, "rules", "generate", "--count", options.count, "--seed", options.seed], options.count
        assert start(*self.matches, "--actions", stdout=self.file.open("w")).wait() == 0
        packets = start(*self.matches, "--trace", stdout=subprocess.PIPE)
        assert start("awk", f"NR % {self.count // 1_000_000 + 1} == 0", stdin=packets.stdout, stdout=self.trace.open("w")).wait() == 0

    @staticmethod
    def as_listed(line):
        words = line.upper().replace("X", "x").split()
        return " ".join(words[:10] if words[9:] and "/" in words[9] and not words[9].endswith("/0x0000") else words[:9])

    def start_load(self, name, host, **how):
        """The file gives no actions, so the load must keep those that the stream has set."""
        source = start("sh", "-c", '"$@" && echo "$0"', MARKS[name], *self.matches, stdout=subprocess.PIPE)
        load = start(gracetree, "rules", "load", "-", "--rule-bytes", options.rule_bytes, "--host", host, "--wait",
                     "--timeout", HANG_SECONDS, stdin=source.stdout, **how)
        source.stdout.close()
        return load

    def check(self, host, replaced):
        """Compares a host's rules with the file's, and returns the lines that follow them."""
        listing = start(gracetree, "rules", "list", "--host", host, stdout=subprocess.PIPE)
        assert listing.stdout.readline().startswith("#")
        for number, line, listed in itertools.zip_longest(range(1, self.count + 1), self.file.open(),
                                                          itertools.islice(listing.stdout, self.count)):
            if number in replaced:
                version = 1 + replaced[number]
                line = f"{line.partition(' action ')[0]} action {seal(number, version)} version {version}\n"
            assert listed == line, (host, listed, line)
        *rest, last = listing.stdout.readlines()
        assert last.startswith("#")
        assert listing.wait() == 0
        assert run("rules", "lookup", self.trace, "--host", host).split() == [line.split()[5] for line in self.trace.open()]
        return rest


class Readers:
    """The forwarding example, on every host."""

    def __init__(self, program, policy):
        each = options.readers // len(hosts)
        # Only the readers of one domain take turns with each other, so each host's get cores of their own.
        cores = sorted(os.sched_getaffinity(0))
        shares = [",".join(map(str, cores[index % len(cores)::len(hosts)])) for index in range(len(hosts))]
        commands = [[program, "--unpinned"] if options.unpinned else ["taskset", "-c", share, program] for share in shares]
        self.processes = [start(*command, policy.trace, each, 1e6, host, stdout=subprocess.PIPE)
                          for host, command in zip(hosts, commands)]
        deadline = time.monotonic() + HANG_SECONDS
        for host in hosts:
            while status(host)["domains"][0]["processors"]["busy"] < each:
                assert time.monotonic() < deadline and all(process.poll() is None for process in self.processes)
                time.sleep(0.1)

    def stop(self, saw=None):
        """They must all still be running, and have been since before the revision `saw`."""
        for process in self.processes:
            assert process.poll() is None, "a host's readers have ended"
            process.send_signal(signal.SIGINT)
        for host, process in zip(hosts, self.processes):
            summary = process.communicate()[0].strip()
            say(f"{host}: {summary}")
            _, forwarded, _, first, last, wrong, unsealed = map(int, re.findall(r"\d+", summary))
            assert process.returncode == 0 and forwarded > 0 and wrong == unsealed == 0
            assert saw is None or first < saw < last


class Stream:
    """Gives random rules their next version's seal, through `rules apply`, at a steady rate."""

    def __init__(self, count):
        self.count, self.replaced, self.stopping = count, Counter(), threading.Event()
        self.accepted, self.latest, self.faults = 0, 0.0, []
        self.apply = start(gracetree, "rules", "apply", "-", "--host", hosts[-1], "--timeout", HANG_SECONDS,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.began = time.monotonic()
        self.threads = [threading.Thread(target=work, daemon=True) for work in (self.send, self.hear)]
        for thread in self.threads:
            thread.start()

    def send(self):
        draw, sent = random.Random(options.seed), 0
        while not self.stopping.wait(0.002):
            lines = []
            for number in draw.choices(range(1, self.count + 1),
                                       k=min(int((time.monotonic() - self.began) * options.rate) - sent, options.rate)):
                self.replaced[number] += 1
                lines.append(f"replace {number} action {seal(number, 1 + self.replaced[number])}\n")
            sent += len(lines)
            self.apply.stdin.write("".join(lines))
            self.apply.stdin.flush()
        self.apply.stdin.close()

    def hear(self):
        last = 0
        for self.accepted, verdict in enumerate(self.apply.stdout, 1):
            revision = int(verdict[3:]) if verdict.startswith("ok ") else 0
            if revision <= last and len(self.faults) < 10:
                self.faults.append((self.accepted, verdict))
            last = max(last, revision)
            if self.accepted % 64 == 0:
                self.latest = max(self.latest, time.monotonic() - self.began - self.accepted / options.rate)

    def run_for(self, seconds):
        """Returns once all that falls due by then has been accepted."""
        goal = (time.monotonic() - self.began + seconds) * options.rate
        deadline = time.monotonic() + seconds + HANG_SECONDS
        while self.accepted < goal:
            assert time.monotonic() < deadline and self.apply.poll() is None and not self.faults, self.faults
            time.sleep(0.02)

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        assert self.apply.wait() == 0 and not self.faults and self.accepted == self.replaced.total(), self.faults
        say(f"{self.accepted} replacements took effect, {self.accepted / (time.monotonic() - self.began):.0f} a second; "
            f"the latest verdict came {self.latest:.2f} s after its change was due")


def race(policy, load_seconds):
    """Returns the revision of the patient operator's load."""
    doomed = policy.start_load("doomed", hosts[0], stderr=subprocess.PIPE)
    patient = policy.start_load("patient", hosts[-1], stdout=subprocess.PIPE)
    if load_seconds < 5:  # too short to show progress
        time.sleep(load_seconds * random.Random(options.seed).uniform(0.6, 1))
    else:
        say(next((line.strip() for line in doomed.stderr if "building" in line), "the doomed operator was too quick"))
    doomed.kill()
    say(f"the doomed operator ended with {doomed.wait()}")
    verdict = patient.communicate()[0].strip()
    say(verdict)
    assert patient.returncode == 0
    return int(verdict.split()[-1])


def work_carelessly(folder, policy):
    """Returns the numbers of the rules that the operator has added."""
    sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster/operator"))
    import careless

    with careless.operator_in(Path(tempfile.mkdtemp(dir=folder)), str(gracetree), options.seed) as operator:
        site = operator.add(careless.Site(Path(os.environ["GRACETREE_CLUSTER"]), 0, up=True, job_rules=policy.count + 1))
        operator.work_beside_job(site, options.careless)
    say(f"the careless operator has run {len(operator.history)} commands, and replaced the authority")
    return site.rules


def main(folder):
    forward_packets, stream_changes = example("forward_packets", folder), example("stream_changes", folder)
    policy = Policy(folder)
    heap = int(2.1 * policy.count * (options.rule_bytes + 80) + 1.5e9)
    run("up", "--heap", heap, *(["--hosts", options.hosts] if options.hosts > 1 else []))
    say(f"loading {policy.count} rules")
    since = time.monotonic()
    say(run("rules", "load", policy.file, "--rule-bytes", options.rule_bytes, "--wait").strip())
    load_seconds = time.monotonic() - since

    readers = Readers(forward_packets, policy)
    say(f"{options.readers} readers are classifying")
    stream = Stream(policy.count)
    stream.run_for(options.seconds)
    switch = race(policy, load_seconds)
    added = work_carelessly(folder, policy) if options.careless else set()
    stream.run_for(options.seconds)
    stream.stop()
    readers.stop(saw=switch)
    reports = status(hosts[0])["cluster"]["reports"]
    say(f"reports: {dict(Counter(report['kind'] for report in reports))}")
    stalls = [report for report in reports if report["kind"] == "stall"]
    assert not (options.no_stalls and stalls), stalls[:5]

    revision = run("rules", "revision")
    assert "kept" not in run("down")
    say("down")
    run("up", "--timeout", HANG_SECONDS)
    say("up")
    assert [run("rules", "revision", "--host", host) for host in hosts] == [revision] * len(hosts)
    (mark, *others), *rests = [policy.check(host, stream.replaced) for host in hosts]
    assert all(rest == [mark, *others] for rest in rests) and {int(line.split()[0]) for line in others} == added
    # The doomed load wins if it was the later one, and had reached its switch.
    assert mark in [f"{policy.count + 1} {each} action 0 version 1\n" for each in MARKS.values()], mark
    say("every host has the right table")

    readers = Readers(forward_packets, policy)
    assert start(stream_changes, policy.count, options.rate, 1).wait() == 0
    readers.stop()
    assert int(run("rules", "revision")) == int(revision) + options.rate


if options.set and not Path(f"{options.set}.rules").exists():
    sys.exit(77)
with tempfile.TemporaryDirectory(prefix="gracetree-main-job-") as name:
    os.environ["GRACETREE_CLUSTER"] = f"{name}/cluster/cluster.toml"
    try:
        main(Path(name))
    except BaseException:
        for log in sorted(Path(name).glob("cluster/state/*/agent.log")):
            print(f"== {log.parent.name}", *log.read_text(errors="replace").splitlines()[-25:], sep="\n")
        raise
    finally:
        for child in children:
            child.kill()
        subprocess.run([gracetree, "down", "--erase"], stdout=subprocess.DEVNULL, check=False)
