"""Makes requests through RuleClient, with many changes in flight."""
import json
import os
import random
import signal
import subprocess
import threading
import time
from contextlib import suppress

from auditor.model import Rejection
from history.caller import Caller
from history.model import digest_of, lines_of
from history.record import UNKNOWN

WINDOW = 1000


class Bridge(Caller):
    def __init__(self, host, table):
        timeout, patient = random.choice([40, 1500, 10000, 10000]), random.random() < 0.3
        super().__init__(host, table, interface="library", patience=timeout * 10**6 * patient)
        words = [os.environ["ACTOR"], "bridge", host, self.table, self.author, str(timeout), str(int(patient))]
        self.actor = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.changed = threading.Condition()
        self.open, self.revision, self.is_over = {0}, 0, False  # 0 stands for the client's start.
        self.switches = set()
        self.listener = threading.Thread(target=self.listen)
        self.listener.start()

    def listen(self):
        for entry in (json.loads(line) for line in self.actor.stdout if line.endswith("\n")):
            if "listed" in entry:
                entry["answer"] = digest_of(entry.pop("listed"))
            self.note(**entry)
            if entry["k"] in ("bound", "done"):
                with self.changed:
                    id = entry.get("id", 0)
                    self.open.discard(id)
                    self.revision = entry.get("revision") or self.revision
                    self.is_over |= id in self.switches and entry["effect"] == UNKNOWN  # The witness could not tell two apart.
                    self.is_over |= entry.get("rejection") in (Rejection.NO_TABLE, Rejection.SESSION_ENDED) and random.random() < 0.03
                    self.changed.notify()
        with self.changed:
            self.is_over = True
            self.changed.notify()

    def wait_until(self, condition):
        with self.changed:
            self.changed.wait_for(lambda: self.is_over or condition())

    def ask(self, card, burst):
        op, request = self.draw(card)
        is_switch = op in ("load", "rollback")
        wait = random.choices(["no", "all", "healthy"], [90, 50 if is_switch else 10, 0.5])[0]
        if random.random() < (0.12 if is_switch else 0.05):
            request["condition"] = self.revision + random.randrange(burst + 1)
        lines, id = lines_of(**request), self.send(op, **request)
        self.open.add(id)
        if is_switch:
            self.switches.add(id)
        head = f"{op} {wait} {id} {request.get('condition', -1)} {int(random.random() < 0.2)} {int(request.get('allow_empty', 0))} {len(lines)}"
        print(head, *lines, sep="\n", file=self.actor.stdin, flush=True)
        if is_switch and random.random() < 0.15:
            time.sleep(random.random() * 0.05)
            self.actor.kill()
            self.actor.wait()
            self.note("killed")
        if wait == "healthy":  # The actor takes no request meanwhile.
            self.ask("list", 0)
        self.wait_until(lambda: len(self.open) < WINDOW if op in ("change", "sync") else id not in self.open)


def library(host, cards, rate, table=None):
    bridge, end = Bridge(host, table), time.monotonic() + (random.uniform(3, 60) if table else random.uniform(2, 12))
    bridge.wait_until(lambda: not bridge.open)
    with suppress(BrokenPipeError), bridge.actor.stdin:
        while not bridge.is_over and time.monotonic() < end:
            burst = random.randint(1, rate // 25 + 1)
            time.sleep(random.random() * 2 * burst / rate)
            for _ in range(burst):
                if not bridge.is_over:
                    bridge.ask(next(cards), burst)
    bridge.listener.join()
    if (code := bridge.actor.wait()) == 0:
        bridge.note("closed")
    elif code not in (3, -signal.SIGKILL):
        bridge.note("crash", what="bridge", code=code)
    time.sleep(0.1)
