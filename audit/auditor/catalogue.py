"""Every run, and every planted bug with the checks that must catch it."""
from collections import namedtuple

from . import cluster_runs, command_runs, host_runs, lookup_runs, overload_runs

Run = namedtuple("Run", "drive judge")

RUNS = {f"{family}-{drive.__name__.replace('_', '-')}": Run(drive, module.judge) for family, module, drives in [
    ("host", host_runs, [host_runs.brief, host_runs.stalls, host_runs.miscounts, host_runs.flood, host_runs.cap,
                         host_runs.full_heap, host_runs.night, host_runs.crowd, host_runs.hammer,
                         host_runs.cap_and_kills, host_runs.adoptions, host_runs.throng, host_runs.execs,
                         host_runs.forks, host_runs.containers, host_runs.crowded_cores, host_runs.slow_motion,
                         host_runs.sudden_deaths, host_runs.unobserved,
                         host_runs.private_memory, host_runs.massacre, host_runs.upgrade, host_runs.chaos]),
    ("cluster", cluster_runs, [cluster_runs.brief, cluster_runs.silence, cluster_runs.restarts, cluster_runs.impostor,
                               cluster_runs.laggards, cluster_runs.writers, cluster_runs.torrent, cluster_runs.fencing,
                               cluster_runs.takeovers, cluster_runs.long_log, cluster_runs.cold_start,
                               cluster_runs.blackouts, cluster_runs.chaos]),
    ("overload", overload_runs, [overload_runs.starved]),
    ("up", command_runs, [command_runs.one_host, command_runs.many_hosts]),
    ("rules", lookup_runs, [lookup_runs.loads, lookup_runs.upgrade]),
] for drive in drives}

Plant = namedtuple("Plant", "run bug checks")

PLANTS = [
    Plant("host-brief", "early-free", ["grace", "intact"]),
    Plant("host-cap", "skipped-reader", ["grace", "waits", "stall-named"]),
    Plant("host-brief", "short-wait", ["waits"]),
    Plant("host-brief", "short-barrier", ["barrier"]),
    Plant("host-brief", "lost-free", ["once", "leaks", "progress"]),
    Plant("host-brief", "reversed-batch", ["batches"]),
    Plant("host-brief", "repeated-handler", ["once"]),
    Plant("host-adoptions", "forgotten-effect", ["once"]),
    Plant("host-brief", "idle-wakeup", ["idle-wakeups"]),
    Plant("host-brief", "late-report", ["stall-named", "nesting-named", "crash-named", "stuck-named"]),
    Plant("host-brief", "eager-report", ["true-reports"]),
    Plant("host-flood", "starved", ["no-starvation"]),
    Plant("host-brief", "abort", ["clean-exit"]),
    Plant("host-brief", "membarrier", ["clean-exit"]),
    Plant("host-night", "polling", ["idle-cost"]),
    Plant("host-hammer", "early-free", ["intact"]),
    Plant("host-private-memory", "early-free", ["grace", "intact"]),
    Plant("host-cap", "loose-cap", ["cap"]),
    Plant("host-crowded-cores", "no-turn", ["turns"]),
    Plant("host-night", "blind-status", ["holders"]),
    Plant("cluster-brief", "early-release", ["grace"]),
    Plant("cluster-brief", "early-in-force", ["in-force"]),
    Plant("cluster-brief", "short-wait", ["waits"]),
    Plant("cluster-brief", "lost-record", ["one-log"]),
    Plant("cluster-brief", "repeated-record", ["one-log"]),
    Plant("cluster-brief", "false-refusal", ["one-log", "verdicts"]),
    Plant("cluster-brief", "skipped-record", ["replicas"]),
    Plant("cluster-brief", "damaged-record", ["replicas"]),
    Plant("cluster-fencing", "lost-ballast", ["ballast"]),
    Plant("cluster-torrent", "kept-log", ["bounded"]),
    Plant("cluster-fencing", "false-fence", ["grace"]),
    Plant("cluster-brief", "lost-free", ["leaks"]),
    Plant("cluster-brief", "repeated-handler", ["once"]),
    Plant("cluster-laggards", "unflagged-rerun", ["once"]),
    Plant("cluster-brief", "no-cap", ["cap"]),
    Plant("cluster-brief", "wrong-report", ["silent-named", "stall-named", "true-reports"]),
    Plant("cluster-brief", "slow-heal", ["frees-flow", "no-starvation"]),
    Plant("cluster-silence", "deaf-host", ["updates-flow"]),
    Plant("cluster-brief", "blocked-readers", ["readers-read"]),
    Plant("overload-starved", "early-release", ["grace"]),
    Plant("up-one-host", "no-wait", ["in-force"]),
    Plant("up-one-host", "lost-edit", ["rules"]),
    Plant("up-one-host", "blind-status", ["holders"]),
    Plant("up-one-host", "open-segment", ["guards"]),
    Plant("up-many-hosts", "trusted-stranger", ["guards"]),
    Plant("rules-loads", "wrong-priority", ["lookups"]),
]
