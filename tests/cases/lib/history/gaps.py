"""Tears gaps into the coordinators' histories, and strikes them as they fill those from each other. It needs history.past.

Afterwards each coordinator's history must go back to the beginning, and that coordinator alone must give answers that the model confirms."""
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

from history.caller import LASTING
from history.model import KEYS
from history.past import PastCommand, revision_of
from history.record import APPLIED, UNKNOWN
from rig.core import need, until

WHOLE = "a coordinator's history comes to be whole"
ALONE = "one coordinator gives any revision"
REQUIRED = WHOLE, ALONE
PATIENCE = 90


def local(c, name):
    return c.status(name).get("local") or {}


def begin(run):
    c = run.cluster
    since = until(lambda: local(c, c.coordinators[0]).get("history_since_ms"), PATIENCE, "there is a history")
    run.event("history-began", since=since)
    run.history_since = since


def await_whole(run):
    """No copy may be lost before this, or the history might have none."""
    for name in run.cluster.coordinators:
        seen = {}

        def is_whole():
            seen.update(local(run.cluster, name))
            return not seen.get("history_problem") and seen.get("history_since_ms") == run.history_since

        until(is_whole, PATIENCE)
        run.event("history-reach", name=name, since=seen.get("history_since_ms"), problem=seen.get("history_problem"))


def asker(host):
    for table in LASTING:
        (caller := PastCommand(host, table)).note("asks-alone")
        caller.list_at("at-revision", random.randint(1, max(1, revision_of(host, table))))
        caller.history(random.randint(1, KEYS), 0)
    sys.exit()


def ask_alone(run, name):
    """The commands run on the switch, so the others are cut off from that. A replay runs at low priority, so the other clients end."""
    c = run.cluster
    for key in [key for key in run.clients if key[1] not in ("server", "reader", "writer")]:
        run.end_client(key)
    for other in set(c.coordinators) - {name}:
        c.nft(other, f"add rule ip cut in ip saddr {c.switch.own_address} drop")
    need(run.start_client("asker", run.dice.choice(run.hosts)).wait() == 0, Path("clients.log").read_text()[-2000:])
    c.heal()


def check(faults, names):
    if until(faults.run.is_settled, 45):
        await_whole(faults.run)
        ask_alone(faults.run, faults.dice.choice(names))


def gaps_met(name):
    return Path(f"{name}.log").read_text(errors="replace").count("starts again")


def miss_the_log(faults, name):
    """The coordinator is away for longer and longer, until the log has been trimmed past it."""
    c, before = faults.c, gaps_met(name)
    for seconds in 3, 6, 12:
        faults.dice.choice([c.kill, c.stop])(name)
        faults.wait(seconds, seconds)
        c.start(name)
        if until(lambda: gaps_met(name) > before, 6, step=0.01):
            return faults.run.event("history-gap", name=name)


def strike(faults, name):
    """At the coordinator that copies, or at those that it copies from."""
    c, dice = faults.c, faults.dice
    for _ in range(dice.randrange(4)):
        faults.wait(0.01, 1)
        victim, luck = dice.choice([name, name, *c.coordinators]), dice.random()
        if luck < 0.3 and faults.run.volumes and until(faults.run.is_settled, 45):
            faults.power_loss([victim])
        elif luck < 0.8:
            faults.restart(victim)
        else:
            c.cut(c.coordinators, [name], "7410")
            faults.wait(0.5, 6)
            c.heal()


def gap(faults):
    miss_the_log(faults, name := faults.coordinator)
    strike(faults, name)
    check(faults, [name])


def gaps_in_turn(faults):
    """Each goes away as soon as the last one votes again, whether or not that has filled its gap."""
    for name in (names := faults.dice.choices(faults.c.coordinators, k=3)):
        miss_the_log(faults, name)
        faults.c.ready(45, faults.c.coordinators)
    check(faults, names)


def history_deleted(faults):
    """The manual allows that. All but one coordinator may lose theirs."""
    c = faults.c
    for name in (names := faults.dice.sample(c.coordinators, faults.dice.randrange(1, len(c.coordinators)))):
        c.stop(name)
        for folder in "history", "history-earlier":
            shutil.rmtree(Path("state", name, folder), ignore_errors=True)
        c.start(name)
        c.ready(45, c.coordinators)
    strike(faults, names[-1])
    check(faults, names)


def history_crowded_out(faults):
    """One disk is so full that its history is given up, though the log has room."""
    if volume := faults.run.volumes.get(name := faults.coordinator):
        room, filler = os.statvfs(volume.folder), Path(volume.folder, "filler")
        subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_frsize - (500 << 20)), filler], check=True)
        until(lambda: faults.run.tend() or "too full" in (local(faults.c, name).get("history_problem") or ""), 20)
        filler.unlink()
        subprocess.run(["sync", volume.folder], check=True)
    check(faults, [name])


def end(run):
    await_whole(run)
    ask_alone(run, run.dice.choice(run.cluster.coordinators))


def histories(h):
    for each in h.seen["history-reach"]:
        h.expect(each["since"] == h.seen["history-began"][0]["since"] and not each["problem"], WHOLE, each)
    callers = {each["client"].name for each in h.seen["asks-alone"]}
    for r in h.requests:
        if r.client.name in callers and (r.effect == APPLIED or r.reason):
            h.expect(r.effect == APPLIED, ALONE, r)


def forgeries(f):
    def refuse_a_list():
        late = f.h.events[-1]["t"]
        entries = (dict(k="client", host=None, interface="command"), dict(k="asks-alone"), dict(k="send", id=1, op="history", table="main"),
                   dict(k="done", id=1, effect=UNKNOWN, reason="no coordinator gives its history"))
        return f.added("client-0.0.0!", *(each | {"t": late} for each in entries))

    return {WHOLE: [lambda: f.event("history-reach", since=1, problem="")], ALONE: [refuse_a_list]}


ROLES = {"asker": asker}
FAULTS = {each.__name__.replace("_", "-"): each for each in (gap, gaps_in_turn, history_deleted, history_crowded_out)}
JUDGES = (histories,)
