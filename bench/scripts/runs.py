"""The kinds of run. A run starts one program once, and gives a row of figures for each of its cases."""

import dataclasses
import json
import os
import re
import subprocess
import tempfile

OURS = "gracetree"
BASELINE = "last-release"

MACHINE = {"processors": 4096, "processes": 16, "writers": 2}
# A phase inherits what it leaves out, so each sets all of these.
LOAD = {"idle_churn": 0, "burst": 32, "reads_per_second": "max", "replaces_per_second": 50_000,
        "idle_layout": "scattered", "synchronize_per_second": 0, "expedited_per_second": 0}


@dataclasses.dataclass(frozen=True)
class Case:
    suite: str
    name: str
    load: dict = dataclasses.field(default_factory=dict)
    seconds: float = 2
    settle: float = 0.5  # under the same load, before the measured phase
    kill: str = ""  # the kind of process killed 100 ms before the measured phase
    contender: str = ""  # by default the run's


@dataclasses.dataclass(frozen=True)
class Settings:
    build: os.PathLike
    seed: int
    stretch: float  # multiplies the measured times
    table: str  # in place of 12GB, if not empty


def execute(command):
    return subprocess.run(["timeout", "--kill-after=10", "180"] + [str(word) for word in command],
                          capture_output=True, text=True)


def cpu_ticks():
    """All the time of all cores so far, and the part that a hypervisor gave to others."""
    with open("/proc/stat") as file:
        ticks = list(map(int, file.readline().split()[1:9]))
    return sum(ticks), ticks[-1]


def last_words(done):
    return f"exit {done.returncode}: " + (done.stderr.strip().splitlines() or [""])[-1]


@dataclasses.dataclass(frozen=True)
class Workload:
    """A run of gracetree-bench. Its cases are phases, and so share one table."""

    contender: str  # a tracker, or TRACKER/MODE
    cases: list
    machine: dict = dataclasses.field(default_factory=dict)
    table: dict = dataclasses.field(default_factory=lambda: {"size": "1GB"})
    paired: bool = False
    check: str = "inline"
    cores: int = 0  # 0: all
    once: bool = False  # it gives context, and no target turns on it

    def text(self, settings):
        def section(header, keys):
            return header + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())

        def duration(seconds):
            return f"{round(seconds * 1000)}ms"

        table = {"size": settings.table} if settings.table and self.table == {"size": "12GB"} else self.table
        text = section("", {"name": "bench", "seed": settings.seed})
        text += section("[machine]", MACHINE | self.machine) + section("[table]", table)
        clock = 0
        for number, case in enumerate(self.cases):
            seconds = case.seconds * (1 if case.kill else settings.stretch)
            text += section("[[phase]]", {"name": f"settle {number}", "duration": duration(case.settle)} | LOAD | case.load)
            text += section("[[phase]]", {"name": f"case {number}", "duration": duration(seconds)})
            if case.kill:
                text += section("[[fault]]", {"at": duration(clock + case.settle - 0.1), "kind": "kill-process",
                                              "target": case.kill, "for": duration(seconds + 0.2)})
            clock += case.settle + seconds
        return text + section("[[phase]]", {"name": "restart", "duration": "1s"}) * bool(self.cases[-1].kill)

    def measure(self, settings):
        """Why the run failed, or nothing; and the figures of each case."""
        tracker, _, mode = self.contender.replace(BASELINE, OURS).partition("/")
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            file.write(self.text(settings))
            file.flush()
            cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:self.cores or None]))
            before = cpu_ticks()
            done = execute(["taskset", "-c", cores, settings.build / "gracetree-bench", file.name, "--tracker", tracker,
                            "--json", "--check", self.check] + ["--readers", mode] * bool(mode) + ["--paired"] * self.paired)
        ticks, stolen = (now - then for now, then in zip(cpu_ticks(), before))
        if not done.stdout:
            return last_words(done), []
        report = json.loads(done.stdout)
        phases = [phase for phase in report["phases"] if phase["name"].startswith("case")]
        figures = [figures_of(case, phase) | {"stolen": stolen / ticks} for case, phase in zip(self.cases, phases)]
        return "" if report["ok"] else report["failures"][0], figures


def figures_of(case, phase):
    reads = phase["reads_per_second"]
    figures = {"p50_us": phase["retire_to_free_us"]["p50"], "p99_us": phase["retire_to_free_us"]["p99"],
               "late_p99_us": phase["writer_late_us"]["p99"], "sync_p50_us": phase["synchronize_us"]["p50"],
               "cpu_cores": phase["tracker_cpu_cores"], "reads_m": reads / 1e6,
               "readers_held": phase.get("readers_held_at_safe_points"),
               "reads_vs_none": phase.get("reads_vs_none"), "replaces_k": phase["replaces_per_second"] / 1e3}
    if reads and "busy" in case.load:
        figures["section_ns"] = 1e9 * case.load["busy"] * (LOAD | case.load)["burst"] / reads
    return figures


@dataclasses.dataclass(frozen=True)
class Program:
    """A run of another benchmark. `pattern` matches its output once for each case, and names its figures."""

    contender: str
    cases: list
    command: list  # {seed} and {gigabytes} are filled in
    pattern: str
    once: bool = False

    def measure(self, settings):
        gigabytes = (settings.table or "12GB").removesuffix("GB")
        program, *words = (str(word).format(seed=settings.seed, gigabytes=gigabytes) for word in self.command)
        done = execute([settings.build / program] + words)
        found = [{name: float(value) for name, value in match.groupdict().items()}
                 for match in re.finditer(self.pattern, done.stdout)]
        complete = len(found) == len(self.cases)
        return "" if done.returncode == 0 and complete else last_words(done), found if complete else []
