"""Backups, and a writer whose table can be worked out from its revision alone."""
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from datetime import datetime, timezone

from rig.core import gt, need
from rig.system import listed, rule, segment, stop

RULES = 1000


def seconds_of(text):
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def text_of(seconds):
    return datetime.fromtimestamp(seconds, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def answer(*words):
    return json.loads(gt(*words, "--json").stdout)


def revisions(contents):
    return {table["name"]: table["revision"] for table in contents["tables"]}


def actions(*words):
    return [int(line.split("action")[1].split()[0]) for line in listed(*words)]


def actions_at(revision):
    """Revision 1 is the load. Each later one gives its own number to one rule, as the action."""
    return [max(last, 1) for last in (revision - (revision - index) % RULES for index in range(RULES))]


def load_first(*words):
    gt("rules", "load", "-", *words, stdin="".join(f"{n} {rule(n)} action 1\n" for n in range(1, RULES + 1)), show=False)


class Writer(threading.Thread):
    """Makes revision 2 and all after it. Notes when each group of them was sent, and when it was confirmed."""

    def __init__(self, *words, at_once=200, pause=0.01):
        super().__init__(daemon=True)
        self.at_once, self.pause, self.ending = at_once, pause, threading.Event()
        self.confirmed, self.sent = [], []
        self.process = subprocess.Popen(["gracetree", "rules", "apply", "-", "--timeout", "120", *words],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.start()

    def run(self):
        last = 1
        while not self.ending.wait(self.pause):
            numbers = range(last + 1, last + 1 + self.at_once)
            self.sent.append((time.time(), numbers[-1]))
            print("\n".join(f"replace {n % RULES + 1} action {n}" for n in numbers), file=self.process.stdin, flush=True)
            for last in numbers:
                if (verdict := self.process.stdout.readline().split()) != [verdict and verdict[0], str(last)]:
                    return need(self.ending.is_set(), f"change {last} is made, but it got {verdict}")
            self.confirmed.append((time.time(), last))

    def end(self, at_once=False):
        self.ending.set()
        if at_once:
            self.process.kill()
        self.join()
        self.process.kill()
        return self.confirmed[-1][1]

    def confirmed_by(self, moment):
        return max((revision for at, revision in self.confirmed if at <= moment), default=0)

    def sent_by(self, moment):
        return max((revision for at, revision in self.sent if at <= moment), default=1)


class Follower:
    """Notes when it said how far its backup goes."""

    def __init__(self, folder, *words):
        self.process = subprocess.Popen(["gracetree", "backup", "create", folder, "--follow", "--json", *words], stdout=subprocess.PIPE)
        self.ends = []
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.process.stdout:
            self.ends.append((time.time(), seconds_of(json.loads(line)["time"])))

    def has(self, moment):
        return bool(self.ends) and self.ends[-1][1] >= moment

    def end(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        return self.process.wait(30)


def destroy(*names):
    """Leaves nothing of the cluster, on any disk or in memory."""
    for name in names:
        stop(name, signal.SIGKILL)
        os.unlink(segment(name))
    shutil.rmtree("state")
    os.unlink("cluster.toml")
