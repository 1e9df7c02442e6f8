"""The cluster audit on real machines, where faults come from outside and nothing passes between the parts."""
import argparse
import time
from pathlib import Path

from .cluster_judge import ClusterJudge
from .machine import ClusterFile, Machine
from .main import show
from .record import SECOND, Record
from .stage import Stage
from .verdict import tally

DRAIN = 15  # seconds for the last verdicts and frees, and then for every member to take stock


def clock_offset(folder):
    """From the monotonic clock to Unix time, fixed once a boot so that setting the date cannot bend the record."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    path = folder / f"offset-{boot}"
    if not path.exists():
        path.write_text(str(time.time_ns() - time.monotonic_ns()))
    return int(path.read_text())


def serve():
    parser = argparse.ArgumentParser(description="Runs one member. Start it again after each power loss.")
    parser.add_argument("build", type=Path, help="holds gracetree and gracetree-audit-cluster")
    parser.add_argument("cluster", type=Path, help="the file from `gracetree init`")
    parser.add_argument("name", help="this machine's member")
    parser.add_argument("folder", type=Path, help="for the record; it must survive the faults")
    parser.add_argument("--until", type=float, required=True, help="the Unix time at which the load ends, the same everywhere")
    parser.add_argument("--disk", choices=["kept", "copied", "old", "empty"], default="kept",
                        help="'copied' also saves the copy that 'old' goes back to. After 'old' or 'empty' a host fences its past")
    parser.add_argument("--stall-at", type=float, nargs="*", default=[], help="Unix times at which a reader stalls for 3 s")
    parser.add_argument("--recorded", type=int, default=200, help="records a second from this host that are followed one by one")
    parser.add_argument("--counted", type=int, default=2000, help="records a second from this host that are only counted")
    parser.add_argument("--earlier-starts", type=int, default=0, help="on a replacement, at least as many as the old machine had")
    options = parser.parse_args()

    options.folder.mkdir(parents=True, exist_ok=True)
    offset = clock_offset(options.folder)
    cluster = ClusterFile(options.cluster.resolve())
    start = options.earlier_starts + len(list(options.folder.glob("start*")))
    folder = options.folder / f"start{start}"
    folder.mkdir()

    def sleep_until(unix_time):
        time.sleep(max(0, unix_time - (time.monotonic_ns() + offset) / SECOND))

    first_id = 1000 * (1 + list(cluster.members).index(options.name)) + 2 * start
    with Stage(options.build.resolve(), folder.resolve(), first_id, first_id=first_id, clock_offset=offset) as stage:
        cluster.log_settings(stage)
        machine = Machine(stage, cluster, options.name, writes_per_second=options.recorded, ballast_per_second=options.counted,
                          ballast_bytes=40)
        unproven = machine.is_host and options.disk in ("old", "empty")
        machine.lose_memory()
        if unproven:
            machine.note("orphan")
        {"kept": lambda: None, "copied": machine.back_up, "old": machine.roll_back, "empty": machine.wipe}[options.disk]()
        machine.start()
        if machine.is_host:
            machine.worker.await_event("ready", seconds=120)
            if unproven:
                time.sleep(1.5)
                machine.fence_predecessor()
            machine.worker.watch_sleepers()
            for moment in sorted(options.stall_at):
                sleep_until(moment)
                machine.worker.order("stall", 1, 3)
        sleep_until(options.until)
        stage.log("unload")
        if machine.is_host and not machine.worker.events("frozen"):  # a pause wakes every thread
            machine.worker.log_sleepers()
        stage.quit(stage.alive("worker"))
        sleep_until(options.until + DRAIN)
        machine.agent.order("stock")
        machine.agent.await_event("census")
        sleep_until(options.until + DRAIN + 3)
        stage.quit(stage.alive())
        machine.lose_memory()


def judge():
    parser = argparse.ArgumentParser(description="Judges every log.jsonl under a folder as one run.")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skew-ms", type=int, default=100, help="how far the machines' clocks were apart at the start")
    options = parser.parse_args()
    record = Record(*sorted(log.parent for log in options.folder.rglob("log.jsonl")))
    print(tally(record))
    return 0 if show(list(ClusterJudge(record, options.skew_ms * SECOND // 1000).verdicts())) else 1
