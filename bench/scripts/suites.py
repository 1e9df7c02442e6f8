"""What `make bench` measures: each suite is a list of cells, and each cell is one run of gracetree-bench."""

import dataclasses
import json
import pathlib

DATA = pathlib.Path(__file__).resolve().parents[3] / "shared" / "data"

OURS = "gracetree"
BASELINE = "baseline-host"  # gracetree, from the build given with --baseline
PEERS = ["urcu-qsbr", "urcu-qsbr-own", "urcu-memb", "dpdk-poll", "dpdk-spin", "dpdk-inline", "ck"]
CONTROLS = ["flat-counter", "single-scanner"]
MODES = ["plain", "yield", "tuned"]

# The loads of the main job. Keys left out have the workload file's defaults.
DAY = {}
NIGHT = {"idle_fraction": 0.9, "idle_churn": 200}
OWN_CORES = {"busy": 24, "synchronize_per_second": 2000}
MACHINE = {"processors": 4096, "processes": 16, "writers": 2}


@dataclasses.dataclass(frozen=True)
class Cell:
    case: str
    contender: str  # a tracker, or TRACKER/MODE
    load: dict
    machine: dict = dataclasses.field(default_factory=dict)
    table: dict = dataclasses.field(default_factory=lambda: {"size": "1GB"})
    paired: bool = False
    bare: bool = False  # run gracetree-retirements, which has no classifier
    check: str = "inline"
    cores: int = 0  # 0: all
    kill: str = ""  # the kind of process killed 100 ms before the measured phase
    seconds: float = 0  # of the measured phase; 0: the suite's

    def workload(self, seed, seconds):
        """The cell's workload file."""
        warm_up = 2.0

        def section(header, keys):
            return header + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())

        def duration(length):
            return f"{round(length * 1000)}ms"

        text = section("", {"name": "bench", "seed": seed})
        text += section("[machine]", MACHINE | self.machine) + section("[table]", self.table)
        text += section("[[phase]]", {"name": "warm-up", "duration": duration(warm_up)} | self.load)
        text += section("[[phase]]", {"name": "measured", "duration": duration(self.seconds or seconds)})
        if self.kill:
            fault = {"at": duration(warm_up - 0.1), "kind": "kill-process", "target": self.kill, "for": "1s"}
            text += section("[[phase]]", {"name": "restart", "duration": "2s"}) + section("[[fault]]", fault)
        return text


def every_mode(load):
    contenders = [OURS, BASELINE] + [f"{peer}/{mode}" for peer in PEERS for mode in MODES]
    return [Cell("12GB", name, load, table={"size": "12GB"})
            for name in contenders + [f"{c}/tuned" for c in CONTROLS]]


def own_cores():
    return [Cell(str(count), name, OWN_CORES, {"processors": count})
            for count in (4096, 16384) for name in [OURS, BASELINE] + PEERS + CONTROLS]


def idle_scaling():
    return [Cell(str(count), name, {"busy": 24}, {"processors": count})
            for count in (256, 1024, 4096, 16384) for name in (OURS, "urcu-qsbr-own", "dpdk-inline", "ck")]


def paired_reads():
    loads = [("day", DAY, "12GB", "/tuned"), ("night", NIGHT, "12GB", "/tuned"), ("own-cores", OWN_CORES, "1GB", "")]
    return [Cell(case, name, load, table={"size": size}, paired=True) for case, load, size, mode in loads
            for name in (OURS, "urcu-qsbr" + mode, "dpdk-inline" + mode, "ck" + mode)]


def sections():
    return [Cell(f"burst {burst}", name, {"busy": 24, "burst": burst, "replaces_per_second": 1000},
                 {"processors": 24, "processes": 1}, {"size": "1MB"}, seconds=1)
            for burst in (1, 32, 256) for name in ("none", OURS, "urcu-qsbr", "urcu-memb", "dpdk-poll", "ck")]


def writers():
    return [Cell("1M a second", name, {"busy": 24, "replaces_per_second": 1_000_000}, {"writers": 4})
            for name in (OURS, "urcu-qsbr-own", "dpdk-inline", "ck")]


def retirements():
    return [Cell(f"{count} writers", name, {}, {"writers": count}, bare=True)
            for count in (1, 4) for name in (OURS, "ck", "dpdk-inline", "dpdk-batched")]


def kills():
    return [Cell(f"{victim or 'nobody'} killed", OURS, DAY, kill=victim, seconds=0.5)
            for victim in ("", "reader", "writer")]


def variations():
    cases = {
        "no housekeeping cores": {"load": DAY, "machine": {"housekeeping_cores": 0}},
        "2 cores": {"load": DAY, "machine": {"processors": 256, "processes": 2, "writers": 1}, "cores": 2},
        "burst 1": {"load": {"burst": 1}},
        "64 KiB objects": {"load": NIGHT | {"replaces_per_second": 20_000},
                           "table": {"size": "1GB", "rule_bytes": 65536}},
        "heavy churn": {"load": NIGHT | {"idle_churn": 50_000}},
        "paced readers": {"load": {"reads_per_second": 50_000_000}},
    }
    if DATA.is_dir():
        files = {"rules": str(DATA / "fw1_10k.rules"), "packets": str(DATA / "fw1_10k.trace")}
        cases["ClassBench fw1_10k"] = {"load": DAY, "table": files}
    return [Cell(case, name, **keys) for case, keys in cases.items()
            for name in (OURS, "dpdk-inline/tuned", "ck/tuned")]


def expedited():
    return [Cell(f"{rate} a second", OURS, NIGHT | {"expedited_per_second": rate}) for rate in (0, 250_000)]


def checker():
    return [Cell("night, every read", OURS, NIGHT, table={"size": "12GB"}, check="every-read")]


SUITES = {
    "day": lambda: every_mode(DAY),
    "night": lambda: every_mode(NIGHT),
    "own-cores": own_cores,
    "idle-scaling": idle_scaling,
    "paired-reads": paired_reads,
    "sections": sections,
    "writers": writers,
    "retirements": retirements,
    "kills": kills,
    "expedited": expedited,
    "variations": variations,
    "checker": checker,
}
