"""What `make bench` runs in one round. The loads are those of the files in harness/workloads/."""

import pathlib

from runs import BASELINE, OURS, Case, Program, Workload

DATA = pathlib.Path(__file__).resolve().parents[3] / "shared" / "data"

PEERS = ["dpdk-inline", "dpdk-spin", "dpdk-poll", "ck", "urcu-qsbr-own", "urcu-qsbr", "urcu-memb"]
CONTROLS = ["flat-counter", "single-scanner"]
MODES = ["tuned", "yield", "plain"]
BEST_PEER = "dpdk-inline"
SHARING_PEER = "dpdk-sharing"  # that peer with gracetree's way of sharing cores

DAY = {"idle_fraction": 0.0}
NIGHT = {"idle_fraction": 0.9, "idle_churn": 200}
OWN_CORES = {"busy": 24, "synchronize_per_second": 2000}
LARGE = {"size": "12GB"}
NUMBER = r"[0-9.e+]+"


def figure(name):
    return f"(?P<{name}>{NUMBER})"


def pauses(when):
    """The p99 that the kernel's and the hypervisor's pauses impose on any tracker."""
    return Program("no tracker", [Case("pauses", when)], ["gracetree-pauses"],
                   rf'"p99": {figure("pause_us")}.*"p99": {figure("untimely_pause_us")}')


def night_and_day():
    # The night comes first, since a `plain` peer's day leaves seconds of frees behind.
    cases = [Case("night", "", NIGHT, settle=0.7), Case("day", "", DAY, settle=1)]
    yield pauses("beside day and night")
    yield Workload(OURS, [Case("main-job", "day for 10 s", DAY, seconds=10, settle=3)], table=LARGE)
    yield Workload(BASELINE, cases, table=LARGE)
    for name in (OURS, f"{SHARING_PEER}/tuned"):
        yield Workload(name, cases, table=LARGE)
    for peer in PEERS:
        for mode in MODES:
            leads = peer in ("dpdk-inline", "dpdk-poll") or (peer in ("dpdk-spin", "ck") and mode != "plain")
            yield Workload(f"{peer}/{mode}", cases, table=LARGE, once=not leads)
    for control in CONTROLS:
        yield Workload(f"{control}/tuned", cases, table=LARGE, once=True)


def wide():
    """Every processor in a section at once, on 24 threads."""
    machine = {"processors_per_thread": 171, "processes": 4}
    day, night = DAY | {"burst": 1}, NIGHT | {"burst": 1, "idle_churn": 2000}
    cases = [Case("wide", "day", day, seconds=3, settle=1), Case("wide", "night", night, seconds=3)]
    flood = Case("wide", "day, with 250,000 expedited a second", day | {"expedited_per_second": 250_000})
    yield Workload(OURS, cases + [flood], machine, LARGE)
    for name in (BASELINE, BEST_PEER, "floor", "dpdk-spin", "ck"):
        yield Workload(name, cases, machine, LARGE, once=name in ("dpdk-spin", "ck"))
    paired = [Case("paired-reads", "wide day", day, 3, 1), Case("paired-reads", "wide night", night, 3)]
    for name in (OURS, BEST_PEER):
        yield Workload(name, paired, machine, LARGE, paired=True)


def own_cores():
    yield pauses("beside own cores")
    for count in (256, 4096, 16384):
        cases = [Case("idle-scaling", str(count), {"busy": 24}, seconds=1.5)]
        cases += [Case("own-cores", str(count), OWN_CORES, seconds=1, settle=0.1)] * (count > 256)
        for name in (OURS, BEST_PEER, "ck"):
            yield Workload(name, cases, {"processors": count})
    cases = [Case("own-cores", "4096", OWN_CORES, seconds=1)]
    for name in [BASELINE] + [peer for peer in PEERS if peer not in (BEST_PEER, "ck")] + CONTROLS:
        yield Workload(name, cases, once=name != BASELINE)


def paired_reads():
    cases = [Case("paired-reads", "night", NIGHT, 3, 0.7), Case("paired-reads", "day", DAY, 3, 1)]
    for name in (BASELINE, OURS, f"{BEST_PEER}/tuned"):
        yield Workload(name, cases, table=LARGE, paired=True)
    for name in (OURS, BEST_PEER):
        yield Workload(name, [Case("paired-reads", "own cores", OWN_CORES)], paired=True)


def sections():
    cases = [Case("sections", f"burst {burst}", {"busy": 24, "burst": burst, "replaces_per_second": 1000}, 0.4, 0.1)
             for burst in (1, 32, 256)]
    for name in ("none", OURS, "urcu-qsbr", "urcu-memb", "dpdk-poll", "ck"):
        yield Workload(name, cases, {"processors": 24, "processes": 1}, {"size": "1MB"})


def classification():
    bench = ["classifier-bench", "--seed", "{seed}", "--rounds", 3, "--bursts", "1,32,256"]
    yield Program(OURS, [Case("classification", f"{table}, skew {skew}, burst {burst}")
                         for table in ("as generated", "no tuple skipped") for skew in (0.99, 0) for burst in (1, 32, 256)],
                  bench + ["--gigabytes", "{gigabytes}", "--seconds", 0.08, "lookups"],
                  rf"lookups {figure('reads_m')} \S+ M/s, floor {figure('floor_m')} M/s, ratio {figure('of_floor')}")
    yield Program(OURS, [Case("replicas", "1GB")], bench + ["--gigabytes", 1, "--threads", 1, "replicas"],
                  rf"rules: {figure('fill_s')} s to load[\s\S]*? {figure('record_us')} us a record[\s\S]*"
                  rf" takes {figure('snapshot_s')} s, and {figure('restore_s')}")
    policies = ["policy:10000", "policy:1000000", "ipv6:policy:10000", "ipv6:policy:1000000",
                "blocklist:1000000", "attacked:1000000", "nested:10000"]
    yield Program(OURS, [Case("policies", name) for name in policies],
                  ["classifier-bench", "--seed", "{seed}", "--rounds", 3, "--bursts", 32, "rule-sets"] + policies,
                  rf"burst 32 {figure('reads_m')} \S+ M/s, edited {figure('edited_m')}")
    sets = ["acl1_1k", "fw1_1k", "ipc1_1k", "dts_acl1v4_10k", "fw1_10k", "fw5_10k", "ipc1_10k"]
    if DATA.is_dir():
        yield Program(OURS, [Case("rule-sets", name) for name in sets],
                      bench + ["--seconds", 0.03, "rule-sets"] + [DATA / f"{name}.rules" for name in sets],
                      ".*".join(f"burst {burst} " + figure(f"burst_{burst}_m") for burst in (1, 32, 256)))


def writers():
    cases = [Case("writers", "4 writers", {"busy": 24, "replaces_per_second": 1_000_000}, seconds=1.5)]
    for name in (OURS, BEST_PEER, "ck", "urcu-qsbr-own"):
        yield Workload(name, cases, {"writers": 4}, once=name not in (OURS, BEST_PEER))
    for count, group in ((4, 1), (4, 64), (1, 1)):
        for name in (OURS, "ck", "dpdk-inline", "dpdk-batched"):
            # The peers do best if they seldom poll.
            command = ["gracetree-retirements", name, "--writers", count, "--group", group, "--seconds", 0.7]
            yield Program(name, [Case("retirements", f"writers {count}, group {group}")],
                          command + ["--batch", 4096] * (name != OURS), f"{figure('frees_m')} {figure('reads_m')}",
                          once=count == 1)


def kills():
    yield Workload(OURS, [Case("kills", "nobody", DAY, seconds=1, settle=1),
                          Case("kills", "a reader process", DAY, seconds=0.5, settle=0.2, kill="reader"),
                          Case("kills", "a writer process", DAY, seconds=0.5, settle=1.5, kill="writer")], table=LARGE)


def variations():
    def case(name, load):
        return Case("variations", name, load, seconds=1.5, settle=0.7)

    runs = [{"cases": [case("heavy churn", NIGHT | {"idle_churn": 50_000}), case("burst 1", DAY | {"burst": 1}),
                       case("paced readers", DAY | {"reads_per_second": 50_000_000})]},
            {"cases": [case("no housekeeping cores", DAY)], "machine": {"housekeeping_cores": 0}},
            {"cases": [case("2 cores", DAY)], "machine": {"processors": 256, "processes": 2, "writers": 1}, "cores": 2},
            {"cases": [case("64 KiB objects", NIGHT | {"replaces_per_second": 20_000})],
             "table": {"size": "1GB", "rule_bytes": 65536}}]
    for name in ("fw1_10k", "dts_acl1v4_10k") * DATA.is_dir():
        files = {"rules": str(DATA / f"{name}.rules"), "packets": str(DATA / f"{name}.trace")}
        runs.append({"cases": [case(f"ClassBench {name}", DAY)], "table": files})
    for keys in runs:
        for name in (OURS, f"{BEST_PEER}/tuned", "ck/tuned"):
            yield Workload(name, once=name == "ck/tuned", **keys)


def others():
    yield Workload(OURS, [Case("expedited", f"{rate:,} a second", NIGHT | {"expedited_per_second": rate}, seconds=1)
                          for rate in (0, 250_000)])
    yield Workload(OURS, [Case("checker", "night, every read", NIGHT)], table=LARGE, check="every-read", once=True)
    burst = Case("checker", "a million replacements a second", {"busy": 24, "replaces_per_second": 1_000_000})
    yield Workload(OURS, [burst], {"writers": 4}, check="every-read")


def one_round():
    groups = (wide, night_and_day, own_cores, paired_reads, sections, classification, writers, kills, variations,
              others)
    return [run for group in groups for run in group()]
