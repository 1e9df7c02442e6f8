"""A cluster whose coordinators are added and removed by the manual's commands, while a writer inserts rules."""
import json
import subprocess
import threading
import time

from rig.core import gt, need, until
from rig.members import agent, joined, stop, write_cluster


class Writer(threading.Thread):
    """Sends one insertion after another, and waits until each is in force."""

    def __init__(self):
        super().__init__(daemon=True)
        self.confirmed, self.waits, self.ending = set(), [], False
        self.start()

    def run(self):
        number = 0
        while not self.ending:
            number, began = number + 1, time.monotonic()
            words = ["gracetree", "rules", "insert", str(number), "any", "--wait", "--host", "host0", "--timeout", "20"]
            if subprocess.run(words, capture_output=True).returncode == 0:
                self.confirmed.add(number)
                self.waits.append(time.monotonic() - began)
            else:
                self.waits.append(float("inf"))
                time.sleep(0.05)

    def goes_on(self):
        count = len(self.confirmed)
        until(lambda: len(self.confirmed) > count + 1, 90, "changes go on")

    def worst_wait(self):
        """Since the last call. It is infinite if a change has failed."""
        self.goes_on()
        waits, self.waits = self.waits, []
        return max(waits)

    def lost(self):
        self.ending = True
        self.join()
        lines = gt("rules", "list", "--words", "--host", "host0", show=False).stdout.splitlines()
        return self.confirmed - {int(line.split()[0]) for line in lines if line[:1].isdigit()}


class Cluster:
    def __init__(self, coordinators, **settings):
        write_cluster(2, coordinators=coordinators, **settings)
        names = [f"coordinator{each}" for each in range(coordinators)]
        # The founders and the hosts keep the first file, as on machines to which nobody has copied a later one.
        with open("cluster.toml") as first, open("first.toml", "w") as copy:
            copy.write(first.read())
        self.files = dict.fromkeys((*names, "host0", "host1"), "first.toml")
        self.agents, self.port = {}, 7100
        self.start(*self.files)
        joined("host0", "host1", seconds=90)
        self.await_voters(*names)
        self.writer = Writer()

    def start(self, *names):
        self.agents.update({name: agent(name, file=self.files[name]) for name in names})

    def kill(self, *names):
        stop(*(self.agents[name] for name in names))

    def listed(self):
        text = gt("coordinators", "list", "--json", "--host", "host0", ok=False, show=False).stdout
        return {each["name"]: each for each in json.loads(text or "[]")}

    def root(self):
        return until(lambda: next((name for name, each in self.listed().items() if each["state"] == "root"), None), 60, "a root")

    def await_voters(self, *names):
        def are_ready():
            ready = {name: each["votes"] and each["state"] in ("root", "standby") for name, each in self.listed().items()}
            return ready == dict.fromkeys(names, True)

        need(until(are_ready, 90), f"the voters are not {names}: {self.listed()}")

    def add_words(self, name):
        self.files[name] = f"{name}/cluster.toml"
        self.port += 3
        return "coordinators", "add", name, "--address", "127.0.0.1", "--port", self.port, "--out", name

    def add(self, *names):
        for name in names:
            gt(*self.add_words(name))
        self.start(*names)
