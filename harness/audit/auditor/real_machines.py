"""The cluster audit on real machines, where faults come from outside and only the time passes between the parts."""
import argparse
import json
import signal
import time
from pathlib import Path

from .clocks import Prober, answer_probes
from .cluster_judge import ClusterJudge
from .machine import CLUSTER_CLIENT, RULES_CLIENT, ClusterFile, Machine
from .record import NEVER, SECOND, Record
from .stage import Stage
from .transaction_judge import TransactionJudge
from .verdict import Verdict, show, tally

DRAIN = 15  # seconds for the last verdicts and frees, and then for every member to take stock
CLOCK_ERROR_LIMIT = SECOND // 40  # for each machine
PROCESSES_A_START = 50  # on a host with a loader, which may therefore start only 20 times
NOTES = ["cut", "in-place", "heal", "fill", "empty", "power-off", "left"]


def endpoint(word):
    address, port = word.rsplit(":", 1)
    return address, int(port)


def note(folder, what, members=()):
    """Adds to the log of faults. It must be called on the witness's machine."""
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "log.jsonl", "a") as log:
        print(json.dumps({"what": what, "time": time.time_ns(), "members": list(members)}), file=log)


def witness():
    parser = argparse.ArgumentParser(description="Runs on a machine that is no member, and whose date is never set.")
    parser.add_argument("folder", type=Path, help="for the log of faults")
    commands = parser.add_subparsers(dest="what", required=True)
    commands.add_parser("serve", help="tell every member the time, over UDP").add_argument("at", type=endpoint, metavar="ADDRESS:PORT")
    for what in NOTES:
        commands.add_parser(what).add_argument("members", nargs="*")
    options = parser.parse_args()
    if options.what == "serve":
        note(options.folder, "begin")
        answer_probes(options.at)
    else:
        note(options.folder, options.what, options.members)


def keep_killing_loaders(host, sleep_until, until):
    """Each lives for about 6 s. The moments count back from the end, which is the only time that all machines know."""
    loader = host.start_writer(role="loader", rest_ms=2000)
    for left in reversed(range(PROCESSES_A_START - 3)):
        if sleep_until(until - left * 6 - host.stage.dice.uniform(0, 5)):
            loader.kill()
            loader = host.start_writer(role="loader", rest_ms=2000)
    loader.kill()


def serve():
    parser = argparse.ArgumentParser(description="Runs one member. Start it again after each power loss.")
    parser.add_argument("build", type=Path, help="holds gracetree and the audit's clients")
    parser.add_argument("cluster", type=Path, help="the file from `gracetree init`")
    parser.add_argument("name", help="this machine's member")
    parser.add_argument("folder", type=Path, help="for the record; it must survive the faults")
    parser.add_argument("--witness", type=endpoint, required=True, metavar="ADDRESS:PORT", help="where harness/audit/witness serves")
    parser.add_argument("--until", type=float, required=True, help="the witness's Unix time at which the load ends, the same everywhere")
    parser.add_argument("--disk", choices=["kept", "copied", "old", "empty"], default="kept",
                        help="'copied' also saves the copy that 'old' goes back to. After 'old' or 'empty' a host fences its past")
    parser.add_argument("--stall-at", type=float, nargs="*", default=[], help="times at which a reader stalls for 3 s")
    parser.add_argument("--recorded", type=int, default=200, help="records a second from this host that are followed one by one")
    parser.add_argument("--counted", type=int, default=2000, help="records a second from this host that are only counted")
    parser.add_argument("--counted-bytes", type=int, default=40, help="the size of each of those")
    parser.add_argument("--rules", action="store_true", help="on every member: audit the classifier's transactions instead")
    parser.add_argument("--loader", action="store_true", help="with --rules: run a loader on this host, and kill it again and again")
    parser.add_argument("--readers", type=int, default=3, help="reading threads on this host")
    parser.add_argument("--plant", default="", metavar="BUG", help="a planted bug, as in harness/audit/run")
    parser.add_argument("--earlier-starts", type=int, default=0, help="on a replacement, at least as many as the old machine had")
    options = parser.parse_args()

    resumes = []  # a pause can be too short for the clients to notice
    signal.signal(signal.SIGCONT, lambda *_: resumes.append(True))
    options.folder.mkdir(parents=True, exist_ok=True)
    cluster = ClusterFile(options.cluster.resolve())
    start = options.earlier_starts + len(list(options.folder.glob("start*")))
    folder = options.folder / f"start{start}"
    folder.mkdir()
    sleep_until = Prober(options.witness, folder / "probes").sleep_until
    sleep_until(0)  # for a first answer, without which a short life could not be placed in time
    first_id = 1000 * (1 + list(cluster.members).index(options.name)) + (PROCESSES_A_START if options.loader else 2) * start
    with Stage(options.build.resolve(), folder.resolve(), first_id, options.plant, first_id) as stage:
        cluster.log_settings(stage)
        machine = Machine(stage, cluster, options.name, writes_per_second=options.recorded, ballast_per_second=options.counted,
                          ballast_bytes=options.counted_bytes, readers=options.readers,
                          program=RULES_CLIENT if options.rules else CLUSTER_CLIENT, sleepers=0 if options.rules else 2)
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
            if not options.rules:
                machine.worker.watch_sleepers()
            if options.loader:
                keep_killing_loaders(machine, sleep_until, options.until)
            for moment in sorted(options.stall_at):
                sleep_until(moment)
                machine.worker.order("stall", 1, 3)
        sleep_until(options.until)
        stage.log("unload")
        if machine.is_host and not resumes and not machine.worker.events("frozen"):  # a pause wakes every thread
            machine.worker.log_sleepers()
        stage.quit(stage.alive("worker"))
        sleep_until(options.until + DRAIN)
        machine.agent.order("stock")
        machine.agent.await_event("census")
        sleep_until(options.until + DRAIN + 3)
        stage.quit(stage.alive())
        machine.lose_memory()


class FleetJudge:
    """Judges every log.jsonl under a folder as one run, or nothing at all if a machine's clock is not known well enough."""

    def __init__(self, folder):
        self.record = Record(*sorted(log.parent for log in folder.rglob("log.jsonl")))

    def verdicts(self):
        errors = {folder: clock.error for folder, clock in self.record.clocks.items()}
        refusals = [f"{folder}: its probes are missing or contradict each other" if error == NEVER
                    else f"{folder}: its times are known only to {error / 1e6:.1f} ms"
                    for folder, error in errors.items() if error > CLOCK_ERROR_LIMIT]
        yield Verdict("clocks", len(errors), refusals, 0)
        if not refusals:
            yield from (TransactionJudge if self.record.events["call"] else ClusterJudge)(self.record).verdicts()


def judge():
    parser = argparse.ArgumentParser(description=FleetJudge.__doc__)
    parser.add_argument("folder", type=Path)
    fleet = FleetJudge(parser.parse_args().folder)
    print(tally(fleet.record))
    return 0 if show(list(fleet.verdicts())) else 1
