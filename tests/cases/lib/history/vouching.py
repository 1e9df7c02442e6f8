"""One of three coordinators goes away at a moment when the other two need the operator's word."""
import re
import time
from pathlib import Path
from signal import SIGSTOP

from rig.core import until


def times_said(name, text):
    return Path(f"{name}.log").read_text(errors="replace").count(text)


def await_saying(faults, names, text):
    """Reboots these coordinators, and returns the first that then says that."""
    before = {name: times_said(name, text) for name in names}
    faults.reboot(names)
    return until(lambda: next((name for name in names if times_said(name, text) > before[name]), None), 90, text, step=0.002)


def follow_advice(faults, present):
    """Runs the commands that `status` prints, until these coordinators serve."""
    c = faults.c

    def serve():
        for name in re.findall(r"coordinators vouch (\w+)", c.cli("status", "--host", present[0], limit=10).stdout):
            c.cli("coordinators", "vouch", name, "--timeout", 1, "--host", name)
        return sorted(c.state_of(name) or "" for name in present) == ["root", "standby"]

    until(serve, 120, "the operator's word gives a quorum")
    faults.wait(1, 2)


def word_in_a_rejoin(faults):
    rejoins, goes, stays = faults.dice.sample(faults.c.coordinators, 3)
    await_saying(faults, [rejoins], "joining etcd")
    time.sleep(faults.dice.uniform(0, 0.1))
    faults.c.kill(goes, rejoins)
    faults.reboot([rejoins])
    follow_advice(faults, [stays, rejoins])
    faults.c.start(goes)


def word_past_a_lone_voter(faults):
    """It is cut off as it restarts alone. When it returns, one of the others has lost its changes, and the second is paused."""
    c = faults.c
    alone = await_saying(faults, list(c.coordinators), "restarting etcd from this disk")
    forgets, remembers = others = faults.dice.sample([name for name in c.coordinators if name != alone], 2)
    c.kill(*others)
    c.cut([alone], c.members)
    c.cut(c.members, [alone])
    c.copy_disk(forgets)
    faults.reboot(others)
    follow_advice(faults, others)
    c.signal(remembers, SIGSTOP)
    faults.reboot([forgets], loses_disk=lambda _: (faults.dice.choice([c.old_disk, c.empty_disk])(forgets), c.heal()))
    faults.wait(4, 5)
    faults.wake_all()


FAULTS = {each.__name__.replace("_", "-"): each for each in (word_in_a_rejoin, word_past_a_lone_voter)}
