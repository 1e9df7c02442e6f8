"""Moves a host to another address and back while the others run, and judges what `host list` says meanwhile."""
import json
import random
import subprocess
import time

from history.command_client import Command
from history.reads import answered
from history.record import APPLIED, NEVER, UNKNOWN
from rig.core import until


def lister(host):
    time.sleep(random.random() * 0.5)
    id = (caller := Command(host, timeout=2)).send("hosts")
    if (result := caller.run("host", "list", "--json", *caller.way)).returncode:
        return caller.note("done", id=id, effect=UNKNOWN, reason=result.stderr)
    caller.note("done", id=id, effect=APPLIED, answer={each["name"]: each["address"] for each in json.loads(result.stdout)})


def set_address(run, host, address):
    """The command also edits the cluster file, which only a restarted agent reads."""
    id = (caller := Command(random.choice(run.hosts))).send("move", value=[host, address])
    if until(lambda: run.tend() or caller.run("host", "set-address", host, address, *caller.way).returncode == 0, 45):
        caller.note("done", id=id, effect=APPLIED)
    else:
        run.event("stuck", what="host set-address")


def move(faults):
    """The root may be killed meanwhile. The machine keeps its first address for its server, but its agent does not listen there."""
    run, c, host = faults.run, faults.c, faults.host
    home = c.address[host]
    away = home.rpartition(".")[0] + f".{100 + next(run.ids) % 100}"
    subprocess.run([*c.inside(host), "ip", "address", "add", f"{away}/24", "dev", "eth0"], check=True)
    for address in away, home:
        set_address(run, host, address)
        if faults.dice.random() < 0.5:
            faults.restart(c.root() or faults.root)
        c.stop(host)
        c.start(host)
        # Only a member that has the new address can ask the host for its counts.
        is_counted = lambda: (said := c.cli("rules", "counters", "--json", "--host", random.choice(run.hosts)).stdout) and json.loads(said)
        if not until(lambda: run.is_settled() and (counts := is_counted()) and not counts["missing_hosts"], 45):
            run.event("stuck", what=f"{host} at {address}", status=c.status(host))
        faults.wait(0.5, 1.5)
    subprocess.run([*c.inside(host), "ip", "address", "delete", f"{away}/24", "dev", "eth0"], check=True)


def begin(run):
    run.event("addressed", addresses={host: run.cluster.address[host] for host in run.cluster.hosts})
    lister(run.hosts[0])


def addresses(h):
    """Each host's address is a register, whose writes come one at a time."""
    moves = sorted((r for r in h.requests if r.op == "move"), key=lambda r: r.sent)
    for r in answered(h, "hosts"):
        for host, first in h.seen["addressed"][0]["addresses"].items():
            own = [each for each in moves if each.value[0] == host]
            writes, ends = [(0, first), *((each.sent, each.value[1]) for each in own)], [*(each.done for each in own), NEVER]
            possible = [address for (sent, address), end in zip(writes, ends) if sent < r.done and r.sent < end]
            h.expect(r.answer.get(host) in possible, "a host is listed at its latest address", r, possible)


def forgeries(f):
    listed = lambda: f.request("hosts")
    return {"a host is listed at its latest address": [lambda: f.receipt(r := listed(), answer=r.answer | {"host0": "10.42.0.250"})]}


ON_FIRST_HOST = REMOTE = ("lister",)
ROLES = {"lister": lister}
FAULTS = {"move": move}
JUDGES = (addresses,)
REQUIRED = ("a host is listed at its latest address",)
