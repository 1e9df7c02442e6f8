"""The operators of a site. Each is a thread that types commands of one kind, on any host or from afar, until the run ends."""
import contextlib
import itertools
import json
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from random import Random
from typing import Any

from . import traffic
from .site import PATIENCE, Call, Member, Site, Terminal
from .stage import wait_for
from .traffic import TABLES

INSERT, REPLACE = "insert {number} {match} action {id}", "replace {number} action {id}"
REMOVALS = ("delete {number}", "replace {number} expires-in 500ms")


class Operators:
    def __init__(self, site: Site):
        self.site, self.stage = site, site.stage
        self.writing = self.watching = True
        self._ids = itertools.count(1)
        self._pool = ThreadPoolExecutor(64)
        self._writers: list[Future[None]] = []
        self._watchers: list[Future[None]] = []

    def terminal(self, dice: Random) -> Terminal:
        hosts = self.site.hosts
        return self.site.remote(dice.sample(hosts, len(hosts))) if dice.random() < 0.4 else dice.choice(hosts).terminal

    def rules(self, terminal: Terminal, table: str, *words: object, **about: Any) -> Call:
        return terminal.call("rules", *words, "--table", table, table=table, **about)

    def write(self, terminal: Terminal, table: str, *words: object, **about: Any) -> Call:
        """Each command has an author of its own, by which the judge finds its changes."""
        author = f"a{next(self._ids)}"
        return self.rules(terminal, table, *words, "--author", author, author=author, **about)

    def apply(self, terminal: Terminal, table: str, changes: list[list[str]], *options: object, gap: float = 0, **about: Any) -> Call:
        def lines() -> Iterator[str]:
            for edits in changes:
                yield "\n".join(["begin", *edits, "commit"])
                time.sleep(gap)

        return self.write(terminal, table, "apply", "-", *options, lines=lines(), changes=changes, **about)

    def replace(self, terminal: Terminal, table: str, *options: object, **about: Any) -> Call:
        edit = traffic.signature(next(self._ids))
        return self.write(terminal, table, *edit.replace("action", "--action").split(), *options, changes=[[edit]], **about)

    def load(self, terminal: Terminal, table: str, dice: Random, *options: object, **about: Any) -> Call:
        policy = traffic.policy(dice, next(self._ids))
        return self.write(terminal, table, "load", "-", *options, lines=["\n".join(policy)], policy=policy, **about)

    def apply_bulk(self, terminal: Terminal, edits: int, form: str, *last: str, options: Iterable[str] = (), **about: Any) -> Call:
        return self.apply(terminal, "bulk", [[*traffic.bulk_change(next(self._ids), edits - len(last), form), *last]], *options, **about)

    def waits(self, dice: Random) -> list[object]:
        return [*dice.choice(("", "--wait", "--wait-healthy")).split(), "--timeout", dice.choice((0.5, 3, 3))]

    def stream(self, dice: Random) -> None:
        changes = [traffic.change(dice, next(self._ids)) for _ in range(dice.randint(1, 100))]
        self.apply(self.terminal(dice), dice.choice(TABLES), changes, *self.waits(dice), gap=dice.choice((0, 0.002, 0.02)))

    def control(self, dice: Random) -> None:
        """A remote stream that lasts long enough to move to another server."""
        hosts, changes = self.site.hosts, [traffic.change(dice, next(self._ids)) for _ in range(400)]
        self.apply(self.site.remote(dice.sample(hosts, len(hosts))), dice.choice(TABLES), changes, gap=0.03)

    def edit(self, dice: Random) -> None:
        self.replace(self.terminal(dice), dice.choice(TABLES), *self.waits(dice), *dice.sample(["--emergency"], dice.randrange(2)))

    def reload(self, dice: Random) -> None:
        time.sleep(dice.random())
        if dice.random() < 0.3:
            self.write(self.terminal(dice), dice.choice(TABLES[:2]), "rollback", "--allow-empty", *self.waits(dice))
        else:
            self.load(self.terminal(dice), dice.choice(TABLES[:2]), dice, *self.waits(dice))

    def heave(self, dice: Random, edits: int = 0) -> None:
        """Inserts, replaces and removes many rules, each in one change. One more change must fail at its last edit."""
        edits = edits or dice.choice((4097, 4097, 20_000))
        self.apply_bulk(self.terminal(dice), edits, INSERT)
        self.apply_bulk(self.terminal(dice), edits, dice.choice((REPLACE, *REMOVALS)), "delete 999")
        self.apply_bulk(self.terminal(dice), edits, REPLACE)
        self.rules(self.terminal(dice), "bulk", "list")
        if self.apply_bulk(self.terminal(dice), edits, dice.choice(REMOVALS))["status"] != 0:
            self.load(self.terminal(dice), "bulk", dice)
        time.sleep(3)

    def look(self, dice: Random) -> None:
        self.rules(self.terminal(dice), dice.choice(TABLES[:2]), "list", "--timeout", 2)
        self.rules(self.terminal(dice), dice.choice(TABLES), "counters", "--json", "--timeout", 2)
        dice.choice(self.site.hosts).terminal.call("status", "--json")

    def churn_table(self, dice: Random) -> None:
        """Gives one name to two tables in turn. After a step that fails, whose effect may yet come, the name is left alone."""
        name = f"t{next(self._ids)}"
        for life in (1, 2):
            steps: list[tuple[list[object], list[str] | None]] = [
                (["tables", "create", name], None), (["rules", "list", "--table", name], []),
                (["rules", "insert", life, "any", "--table", name], None),
                (["rules", "list", "--table", name], [f"{life} any action 0 version 1"]), (["tables", "delete", name], None)]
            for words, holds in steps:
                time.sleep(dice.uniform(0, 0.3))
                if self.terminal(dice).call(*words, passing=name, holds=holds)["status"] != 0:
                    return

    def switch_reclaim(self, dice: Random) -> None:
        time.sleep(dice.uniform(0, 6))
        self.terminal(dice).call("settings", "set", "reclaim", dice.choice(("cluster", "host")))

    def _follow(self, host: Member, table: str) -> None:
        """Keeps a watcher on a host, which resumes where the last one ended."""
        revision = 0
        while self.watching and host in self.site.hosts:
            boot = host.boots
            if host.terminal.is_on:
                watcher = host.start_command("rules", "watch", "--json", "--table", table, "--from-revision", revision,
                                             "--host", host.name, role="watcher", table=table, after=revision)
                while self.watching and host.boots == boot and watcher.child.poll() is None:
                    time.sleep(0.1)
                watcher.kill()
                output = watcher.output()
                revision = next((json.loads(line)["revision"] for line in output.split("\n")[-2::-1] if line.startswith("{")), revision)
                if "too old" in output[-300:]:
                    with contextlib.suppress(IndexError):
                        revision = int(self.rules(host.terminal, table, "revision")["output"][0])
            time.sleep(0.3)

    def watch(self, host: Member) -> None:
        self._watchers += [self._pool.submit(self._follow, host, table) for table in TABLES]

    def hire(self, *jobs: Callable[[Random], None]) -> None:
        def repeat(job: Callable[[Random], None], dice: Random) -> None:
            while self.writing:
                job(dice)
                time.sleep(dice.uniform(0, 0.2))

        self._writers += [self._pool.submit(repeat, job, Random(self.stage.dice.random())) for job in jobs]

    def insist(self, command: Callable[[], Call], what: str) -> Call:
        def succeeded() -> Call | None:
            call = command()
            time.sleep(0.3 * (call["status"] != 0))
            return call if call["status"] == 0 else None

        return wait_for(succeeded, what, PATIENCE)

    def begin(self) -> None:
        """Each table is loaded twice, so that a rollback too gives the signed rules."""
        terminal = self.site.hosts[0].terminal
        for table in TABLES[1:]:
            self.site.administer("tables", "create", table, terminal=terminal)
        for host in self.site.hosts:
            self.watch(host)
        for table in TABLES * 2:
            self.insist(lambda: self.load(terminal, table, self.stage.dice, "--wait"), "the first loads")

    def finish(self) -> None:
        """Once the writers have stopped and the short deadlines have passed, every host must show the same."""
        self.writing = False
        for writer in self._writers:
            writer.result()
        for table in TABLES:
            self.insist(lambda: self.replace(self.site.hosts[0].terminal, table, "--wait"), "a last change")
        time.sleep(4)
        for host, table in itertools.product(self.site.hosts, TABLES):
            self.rules(host.terminal, table, "list", final=True, must="succeed")
            self.rules(host.terminal, table, "counters", "--json", must="succeed")

    def dismiss(self) -> None:
        self.writing = self.watching = False
        for member in self.site.members:
            member.terminal.switch_off()
        self._pool.shutdown()
        for job in self._writers + self._watchers:
            job.result()
