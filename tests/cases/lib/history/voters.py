"""Adds and removes coordinators during a run. Each newcomer shares the machine of the first coordinator."""
import json
import subprocess

from rig.core import need, until
from rig.network import DIES_WITH_PARENT

AGENTS = {}


def start(c, name):
    words = ["gracetree", "agent", "--cluster", f"{name}/cluster.toml", "--name", name]
    with open(f"{name}.log", "a") as log:
        AGENTS[name] = subprocess.Popen([*DIES_WITH_PARENT, *c.inside(c.coordinators[0]), *words], stdout=log, stderr=log)


def command(f, *words):
    """It runs on a coordinator's machine, and is repeated until it succeeds."""
    line = [*f.c.inside(f.c.coordinators[0]), "gracetree", "coordinators", *words]
    until(lambda: subprocess.run(line, capture_output=True).returncode == 0, 90, " ".join(words))


def all_vote(f, count):
    listed = json.loads(f.c.cli("coordinators", "list", "--json", "--host", f.host).stdout or "[]")
    return len(listed) == count and all(each["votes"] and each["state"] in ("root", "standby") for each in listed)


def kill_one(f):
    f.wait(0.01, 1.5)
    name = f.dice.choice([*f.c.coordinators, *AGENTS])
    if name not in AGENTS:
        return f.restart(name)
    AGENTS[name].kill()
    AGENTS[name].wait()
    start(f.c, name)


def add_two(f):
    names = [f"added{next(f.run.ids)}" for _ in range(2)]
    for name in names:
        command(f, "add", name, "--address", f.c.address[f.c.coordinators[0]], "--out", name)
        start(f.c, name)
    for _ in range(3):
        kill_one(f)
    need(until(lambda: all_vote(f, len(f.c.coordinators) + len(AGENTS)), 90), "the newcomers do not vote")
    return names


def add_and_remove_two(f):
    """One of them is the root when it is removed."""
    names = add_two(f)
    command(f, "hand-over", names[0], "--host", f.host)
    kill_one(f)
    command(f, "remove", *names)
    for name in names:
        AGENTS.pop(name).wait(30)
    command(f, "hand-over", f.c.coordinators[0], "--host", f.host)


def grow(f):
    add_two(f)
    command(f, "hand-over", f.c.coordinators[0], "--host", f.host)


FAULTS = {"grow": grow, "add-and-remove-two": add_and_remove_two}
