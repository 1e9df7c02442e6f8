#!/usr/bin/env python3
"""Fails the Nth call of each system call, once and lastingly, while a domain is opened and used.

With the fault gone, every accepted change must be there and frees must flow. Nor may the program crash or
hang meanwhile, or pass another process's reader.
"""
import argparse
import collections
import concurrent.futures
import random
import re
import subprocess
import sys
import tempfile

# Calls that the kernel cannot fail as they are made here, and whose failure the C library treats as fatal.
INFALLIBLE = {"futex", "exit", "exit_group", "rt_sigprocmask", "rt_sigaction", "gettid", "getpid", "geteuid",
              "brk", "munmap", "close", "set_robust_list", "rseq", "clock_gettime", "sched_yield", "getcpu"}
ERRORS = {"openat": "EMFILE", "mmap": "ENOMEM", "mprotect": "ENOMEM", "madvise": "ENOMEM", "clone": "EAGAIN",
          "clone3": "EAGAIN", "fcntl": "ENOLCK", "ftruncate": "ENOSPC", "linkat": "ENOSPC"}
SCENES = ("new", "existing", "beside-a-reader")


def run(*command):
    return subprocess.run(command, text=True, capture_output=True, timeout=120, check=False)


def play(probe, scene, strace_options):
    """Returns what went wrong, if anything, and the trace."""
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="gracetree-failing-") as folder:
        reader = None
        if scene != "new":
            run(probe, "use", folder)
        if scene == "beside-a-reader":
            reader = subprocess.Popen([probe, "read", folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                      stderr=subprocess.STDOUT, text=True)
            reader.stdout.readline()
        try:
            used = run("strace", "-f", "-qq", "-o", f"{folder}/trace", *strace_options, probe, "use", folder)
        except subprocess.TimeoutExpired:
            return "it hung", ""
        finally:
            said = reader.communicate("")[0] if reader else ""
        verified = run(probe, "verify", folder)
        with open(f"{folder}/trace") as trace:
            fault = said or (f"it ended with {used.returncode}: {used.stderr}" if used.returncode else "")
            return fault or (f"afterwards: {verified.stderr}" if verified.returncode else ""), trace.read()


def faults(probe, scene):
    """Every injection to try. strace counts each thread's calls, of each name, apart."""
    fault, trace = play(probe, scene, [])
    if fault:
        sys.exit(f"{scene}, with no fault: {fault}")
    before, total = collections.Counter(), collections.Counter()
    for thread, name in re.findall(r"^(\d+) +(\w+)\(", trace, re.MULTILINE):
        total[thread, name] += 1
        if name == "getppid":
            before = collections.Counter({call: count for (_, call), count in total.items()})
    for name in sorted({name for _, name in total} - INFALLIBLE):
        most = max(count for (_, call), count in total.items() if call == name)
        for number in range(before[name] + 1, min(most, before[name] + 40) + 1):
            for lasting in ("", "+"):
                yield scene, f"inject={name}:error={ERRORS.get(name, 'EIO')}:when={number}{lasting}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("probe")
    parser.add_argument("--sample", type=int, help="try only this many faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    cases = [case for scene in SCENES for case in faults(arguments.probe, scene)]
    if arguments.sample:
        cases = random.Random(arguments.seed).sample(cases, min(arguments.sample, len(cases)))
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda case: play(arguments.probe, case[0], ["-e", case[1]]), cases))
    wrong = [f"{scene} {fault}: {what.strip()}" for (scene, fault), (what, _) in zip(cases, results) if what]
    injected = sum("(INJECTED)" in trace for _, trace in results)
    print(*wrong, f"{len(cases)} faults, {injected} reached, {len(wrong)} wrong", sep="\n")
    return 1 if wrong or injected < len(cases) / 2 else 0


if __name__ == "__main__":
    sys.exit(main())
