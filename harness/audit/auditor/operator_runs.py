"""The runs in which operators use every feature of the rule tables through the shipped programs, while members fail."""
import contextlib
import gc
import time
from collections.abc import Iterator
from pathlib import Path

from .cluster_runs import paused
from .forgeries import FORGERIES
from .history import Evidence
from .history_judge import HistoryJudge
from .operators import INSERT, REPLACE, Operators
from .site import PATIENCE, Member, Site
from .stage import Stage, Stuck, wait_for
from .traffic import MOST_EDITS


def judge(folder: Path) -> HistoryJudge:
    gc.disable()  # it would walk the millions of rules again and again
    try:
        evidence = Evidence(folder)
        for entry in evidence.record.log["forge"]:
            FORGERIES[entry["bug"]].forge(evidence)
        return HistoryJudge(evidence)
    finally:
        gc.enable()


@contextlib.contextmanager
def operated(stage: Stage, coordinators: int, hosts: int, **settings: object) -> Iterator[tuple[Site, Operators]]:
    if stage.plant:
        stage.log("forge", bug=stage.plant)
    with contextlib.ExitStack() as cleanup:
        site = Site(stage, cleanup, coordinators, hosts, {"fanout": 2, "checkpoint_bytes": 1 << 20, **settings})
        site.start(site.members)
        crew = Operators(site)
        cleanup.callback(crew.dismiss)
        crew.begin()
        crew.hire(crew.stream, crew.stream, crew.edit, crew.edit, crew.reload, crew.look, crew.churn_table)
        yield site, crew
        crew.finish()


@contextlib.contextmanager
def fault(site: Site, member: Member) -> Iterator[None]:
    """One fault of one member, drawn at random."""
    kind = site.stage.dice.choice(["kill", "pause", "cut", "reboot", "disk"]
                                  + ["stall", "kill-forwarder", "kill-server", "pause-server"] * member.is_host)
    if kind == "disk" and [member] == site.coordinators:  # the only copy of the log
        kind = "reboot"
    site.stage.log("fault", kind=kind, member=member.name)
    if kind in ("pause", "cut"):
        with paused(member.processes()) if kind == "pause" else site.cut([member]):
            yield
    elif kind == "stall":
        member.worker.order("stall", 0, PATIENCE)
        yield
        member.worker.order("stall", 0, 0)
    elif kind == "kill":
        member.agent.kill()
        yield
        member.start_agent()
    elif kind == "kill-forwarder":
        member.worker.kill()
        yield
        member.start_worker()
    elif kind == "kill-server" and member.server:
        member.server.kill()
        yield
        member.start_server()
    elif kind == "pause-server":
        with paused([member.server]):
            yield
    else:
        member.power_off()
        if kind == "reboot":
            member.back_up()
        elif member.has_backup():
            member.roll_back()
        else:
            member.wipe()
        yield
        member.start()


def deal_faults(site: Site, rounds: int) -> None:
    """Each round fails up to two hosts and a coordinator, often the root, together."""
    dice = site.stage.dice
    for _ in range(rounds):
        candidates = [*dice.sample(site.hosts, min(2, len(site.hosts))), dice.choice([site.root(), dice.choice(site.coordinators)])]
        victims = dice.sample(candidates, dice.randint(1, len(candidates)))
        with contextlib.ExitStack() as faults:
            for member in victims:
                faults.enter_context(fault(site, member))
                time.sleep(dice.uniform(0, 0.5))
            time.sleep(dice.choice((0, 1, 5)))
        site.finish_booting([member for member in victims if not member.terminal.is_on])
        time.sleep(dice.uniform(0, 2))


def interrupt_catching_up(site: Site, host: Member) -> None:
    """A host's agent is paused until the log has moved on, and is killed about when it switches its readers to a checkpoint."""
    dice, sign = site.stage.dice, "moving its readers"
    seen = host.agent.output().count(sign)
    with paused([host.agent]):
        time.sleep(5)
        host.worker.order("stall", 0, dice.choice((0, 2)))
    with contextlib.suppress(Stuck):
        wait_for(lambda: host.agent.output().count(sign) > seen, "a checkpoint", 2)
    time.sleep(dice.uniform(0, dice.choice((0.02, 0.3))))
    host.agent.kill()
    host.start_agent()


def black_out(site: Site) -> None:
    members = site.coordinators + site.hosts
    for member in members:
        member.agent.pause()
    for member in members:
        member.power_off()
    site.start(members)


def brief(stage: Stage) -> None:
    """A stalled reader and a host cut off. The forgeries use this run."""
    with operated(stage, 3, 3) as (site, crew):
        crew.heave(stage.dice, 4097)
        site.hosts[1].worker.order("stall", 0, 3)
        time.sleep(4)
        with site.cut([site.hosts[2]]):
            crew.insist(lambda: crew.replace(site.hosts[0].terminal, "main", "--wait-healthy"), "the healthy hosts")
            site.hosts[0].terminal.call("status", "--json")
            time.sleep(1)
        crew.insist(lambda: crew.write(site.hosts[0].terminal, "ddos", "rollback", "--allow-empty"), "a rollback")


def one_host(stage: Stage) -> None:
    with operated(stage, 1, 1) as (site, crew):
        crew.hire(crew.heave, crew.switch_reclaim, crew.control, crew.control)
        deal_faults(site, 16)
        black_out(site)


def fleet(stage: Stage) -> None:
    """Between the faults, hosts are added and removed. At the end all power fails."""
    with operated(stage, 3, 4) as (site, crew):
        crew.hire(crew.heave, crew.switch_reclaim, crew.control, crew.control)
        for _ in range(2):
            deal_faults(site, 3)
            crew.watch(site.add_host())
            deal_faults(site, 4)
            site.remove_host(stage.dice.choice(site.hosts))
        black_out(site)


def largest(stage: Stage) -> None:
    """Changes of 100,000 edits meet the faults."""
    with operated(stage, 3, 3) as (site, crew):
        crew.hire(lambda dice: crew.heave(dice, MOST_EDITS), crew.switch_reclaim, crew.control, crew.control)
        deal_faults(site, 8)


def behind(stage: Stage) -> None:
    """With `reclaim = "host"` and a very short log, hosts catch up from checkpoints, under their readers."""
    with operated(stage, 3, 5, retired_limit_bytes=4 << 20, checkpoint_bytes=8 << 10) as (site, crew):
        site.administer("settings", "set", "reclaim", "host", terminal=site.hosts[0].terminal)
        crew.hire(lambda dice: crew.heave(dice, 4097), crew.control, crew.control)
        with site.cut(site.hosts[2:]):
            crew.replace(site.hosts[0].terminal, "main", "--wait-healthy", "--timeout", 5, must="fail")
        for _ in range(8):
            interrupt_catching_up(site, stage.dice.choice(site.hosts))
            deal_faults(site, 1)


def away(stage: Stage) -> None:
    """A host is cut off and another's reader stalls, until writers are refused. With `reclaim = "host"` they go on, past
    the cap and the log's limit, through the root's death. The two hosts catch up under their readers, in either mode."""
    with operated(stage, 3, 5, retired_limit_bytes=16 << 20, log_limit_bytes=4 << 20, checkpoint_bytes=256 << 10) as (site, crew):
        edits = 10_000
        crew.insist(lambda: crew.apply_bulk(site.hosts[0].terminal, edits, INSERT), "many rules")
        for mode_at_return in ("host", "cluster"):
            near, absent, stalled = stage.dice.sample(site.hosts, 3)
            here = near.terminal
            site.administer("settings", "set", "reclaim", "cluster", terminal=here)
            crew.insist(lambda: crew.replace(here, "main", "--wait"), "every host to catch up")
            stalled.worker.order("stall", 0, 5 * PATIENCE)
            with site.cut([absent]):
                wait_for(lambda: "frees are held" in crew.apply_bulk(here, edits, REPLACE)["errors"], "the cap", PATIENCE)
                wait_for(lambda: "frees are held" in crew.apply_bulk(here, 100, REPLACE)["errors"], "the cap's last bytes", PATIENCE)
                crew.apply_bulk(here, 100, REPLACE, options=["--emergency"], must="succeed")
                site.administer("settings", "set", "reclaim", "host", terminal=here)
                for count in range(60):
                    crew.insist(lambda: crew.apply_bulk(here, edits, REPLACE), "writers to go on")
                    if count == 30:
                        (root := site.root()).power_off()
                        site.start([root])
                crew.insist(lambda: crew.load(here, "ddos", stage.dice, "--wait-healthy"), "a load")
                crew.insist(lambda: crew.write(here, "ddos", "rollback", "--allow-empty", "--wait-healthy"), "a rollback")
                crew.replace(here, "main", "--wait", "--timeout", 2, must="fail")
                site.administer("settings", "set", "reclaim", mode_at_return, terminal=here)
            stalled.worker.order("stall", 0, 0)
            crew.insist(lambda: crew.replace(here, "main", "--wait"), "the two hosts to catch up")
