#!/usr/bin/env python3
"""A careless operator: runs the documented commands and changes settings at random, also twice, at once, on copies,
and in the wrong folder or order.

Every command must give the right result or a clear refusal. No cluster may change but the one whose file is named,
and no file may go that gracetree did not make. Usage: careless.py PROGRAM FIRST_SEED SEEDS STEPS
"""
from __future__ import annotations

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

HANG_SECONDS = 150  # Only ends a run that has failed.
MAX_SITES = 3


class Violation(Exception):
    pass


@dataclass
class Site:
    """One cluster file, and what the operator has been told about its cluster."""

    file: Path
    family: int  # Copies of one folder share their ports and domains, so only one of them can be up.
    rules: set[int] = field(default_factory=set)
    unsure: set[int] = field(default_factory=set)  # A change to these failed, and may have taken effect.
    up: bool = False
    torn: bool = False  # Copied while it ran, or given another cluster's state folder: it need never start.
    job_rules: int = 0  # Rules up to this number are the main job's, whose readers and writer are running.
    before_load: set[int] | None = None  # What a rollback returns to.


@dataclass
class Result:
    status: int
    output: str

    def __bool__(self) -> bool:
        return self.status == 0


def rule(number: int) -> str:
    return f"@10.0.0.0/8 0.0.0.0/0 0 : 65535 {number} : {number} 0xFD/0xFF"


class Operator:
    def __init__(self, program: str, seed: int, folder: Path) -> None:
        self.program = program
        self.random = random.Random(seed)
        self.folder = folder
        self.sites: list[Site] = []
        self.bystanders: list[Path] = []
        self.domains: set[str] = set()
        self.history: list[str] = []
        self.names = 0

    def start(self, *words: object) -> subprocess.Popen[str]:
        environment = {**os.environ, "GRACETREE_CLUSTER": str(self.folder / "nowhere/cluster.toml")}
        return subprocess.Popen([self.program, *map(str, words)], cwd=self.folder, env=environment, text=True,
                                stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def finish(self, process: subprocess.Popen[str]) -> Result:
        command = " ".join(map(str, list(process.args)[1:]))  # type: ignore[arg-type]
        try:
            output = process.communicate(timeout=HANG_SECONDS)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            raise Violation(f"`{command}` hangs") from None
        self.history.append(f"{command} -> {process.returncode} {output[:300]!r}")
        if process.returncode not in (0, 1, 2) or (process.returncode != 0 and not output.strip()):
            raise Violation(f"`{command}` ended with {process.returncode}, and no clear refusal")
        return Result(process.returncode, output)

    def run(self, site: Site, *words: object) -> Result:
        return self.finish(self.start(*words, "--cluster", site.file))

    def new_name(self) -> int:
        self.names += 1
        return self.names

    def hosts(self, site: Site) -> list[str]:
        return re.findall(r'name = "(host\d+)"', site.file.read_text())

    def has_rival(self, site: Site) -> bool:
        return any(other.up and other.family == site.family and other is not site for other in self.sites)

    def add(self, site: Site) -> Site:
        self.sites.append(site)
        self.domains.update(re.findall(r'domain = "(.*)"', site.file.read_text()))
        return site

    # The checks.

    def check(self, site: Site) -> None:
        listed = self.run(site, "rules", "list", "--host", self.random.choice(self.hosts(site)), "--timeout", 30)
        if not listed:
            raise Violation(f"{site.file} was up, and no longer answers")
        found = {int(number) for number in re.findall(r"^(\d+)\s", listed.output, re.MULTILINE)}
        if len([number for number in found if number <= site.job_rules]) != site.job_rules:
            raise Violation(f"{site.file} has lost rules of the main job")
        found -= set(range(site.job_rules + 1))
        if (found ^ site.rules) - site.unsure:
            raise Violation(f"{site.file} has rules {sorted(found)}, not {sorted(site.rules)}")

    def check_all(self) -> None:
        for site in self.sites:
            if site.up:
                self.check(site)
        for path in self.bystanders:
            if not path.exists():
                raise Violation(f"{path} is gone, though gracetree did not make it")

    # What the operator does. Each step takes a site, whatever state that is in.

    def found(self, folder: Path) -> None:
        site = Site(folder / f"cluster{self.new_name()}.toml", self.names, up=True)
        shape = self.random.choice(["", "", "--hosts 2", "--hosts 1 --tls"]).split()
        if not self.run(site, "up", "--heap", "256MiB", *shape):
            raise Violation(f"a new cluster does not start in {folder}")
        self.insert(self.add(site))

    def found_beside(self, site: Site) -> None:
        if len(self.sites) < MAX_SITES:
            self.found(site.file.parent)

    def write_a_second_file(self, site: Site) -> None:
        """A cluster with an id and domains of its own, but the first one's folders and ports."""
        if len(self.sites) < MAX_SITES and not site.torn:
            text = re.sub(r'(?m)^id = ".*"', f'id = "{self.random.getrandbits(63) + 1:x}"', site.file.read_text())
            file = site.file.with_name(f"trial{self.new_name()}.toml")
            file.write_text(re.sub(r'(domain = ".*)"', rf'\1-{self.names}"', text))
            trial = self.add(Site(file, site.family, torn=True))
            self.random.choice([self.up, self.down, self.insert])(trial)
            self.erase(trial)

    def copy_folder(self, site: Site) -> None:
        if len(self.sites) >= MAX_SITES:
            return
        folder = self.folder / f"copy{self.new_name()}"
        subprocess.run(["cp", "-a", "--sparse=always", site.file.parent, folder], stderr=subprocess.DEVNULL, check=False)
        copy = self.add(Site(folder / site.file.name, site.family, set(site.rules), set(site.unsure),
                             torn=site.up or site.torn, before_load=site.before_load))
        if copy.torn:
            self.random.choice([self.up, self.down, self.insert])(copy)
            self.erase(copy)

    def up(self, site: Site) -> None:
        expected = not site.torn and not self.has_rival(site)
        words = ("up", "--timeout", 60 if expected else 3, "--cluster", site.file)
        results = [self.finish(each) for each in [self.start(*words) for _ in range(self.random.choice([1, 1, 2]))]]
        if expected and not any(results):
            raise Violation(f"{site.file} does not start")
        if any(results) and self.has_rival(site):
            raise Violation(f"{site.file} is called up, though another folder's cluster has its ports")
        site.up = expected

    def up_with_other_settings(self, site: Site) -> None:
        if self.run(site, "up", self.random.choice(["--hosts=7", "--heap=48MiB"])):
            raise Violation("`up` ignored an option that the cluster file contradicts")

    def down(self, site: Site) -> None:
        for _ in range(self.random.choice([1, 2])):
            if not self.run(site, "down"):
                raise Violation(f"{site.file} does not stop")
        site.up = False

    def restart_under_the_job(self, site: Site, settings: str) -> None:
        """Readers keep the domains, so a changed size must be refused by name, and is then put back."""
        self.down(site)
        if not (result := self.run(site, "up", "--timeout", 60)):
            if not re.search("heap_bytes|retired_limit_bytes", result.output) or site.file.read_text() == settings:
                raise Violation(f"{site.file} does not start under its readers")
            site.file.write_text(settings)
        self.up(site)

    def erase(self, site: Site) -> None:
        text = site.file.read_text()
        state = site.file.parent / re.findall(r'state_directory = "(.*)"', text)[0]
        if not site.file.name.startswith("trial"):  # What lies in a member's own folder goes with it.
            self.bystanders = [path for path in self.bystanders if state not in path.parents[1:]]
        if not self.run(site, "down", "--erase") or site.file.exists():
            raise Violation(f"{site.file} is not erased")
        self.sites.remove(site)

    def change_rule(self, site: Site, number: int, present: bool, *words: object) -> None:
        result = self.run(site, "rules", *words, "--timeout", 30 if site.up else 1)
        if result and not site.up and not site.torn:
            raise Violation(f"{site.file} is down, but a change was accepted")
        if result:
            site.rules = site.rules | {number} if present else site.rules - {number}
            site.unsure.discard(number)
        elif site.up and (number in site.rules) != present and number not in site.unsure:
            raise Violation(f"{site.file} refused a sound change")

    def insert(self, site: Site) -> None:
        number = site.job_rules + self.random.randint(1, 30)
        for _ in range(self.random.choice([1, 2])):
            self.change_rule(site, number, True, "insert", number, rule(number))

    def delete(self, site: Site) -> None:
        number = self.random.choice([*sorted(site.rules), site.job_rules + 31])
        self.change_rule(site, number, False, "delete", number)

    def reload(self, site: Site) -> None:
        """Loads the table's own matches, which must keep every action. A dry run or a stale revision changes nothing."""
        if not site.up:
            return
        file = self.folder / f"backup{self.new_name()}.rules"
        file.write_text(re.sub(r" action .*", "", self.run(site, "rules", "list", "--timeout", 30).output))
        load = ("rules", "load", "--allow-empty", "--rule-bytes", 256, "--timeout", 30)
        if not self.run(site, *load, os.devnull, "--dry-run") or self.run(site, *load, os.devnull, "--if-revision", 1 << 40):
            raise Violation(f"{site.file} refused a dry run, or took a load for another revision")
        if not self.run(site, *load, file):
            raise Violation(f"{site.file} refused its own rules")
        site.before_load = set(site.rules)

    def roll_back(self, site: Site) -> None:
        result = self.run(site, "rules", "rollback", "--timeout", 30 if site.up else 1)
        if bool(result) != (site.up and bool(site.before_load)):
            raise Violation(f"`rules rollback` ended with {result.status}")
        if result:
            site.rules = set(site.before_load or ())

    def look_around(self, site: Site) -> None:
        words = self.random.choice(["status", "status --json", "metrics", "handlers list", "rules revision"]).split()
        if not self.run(site, *words) and site.up:
            raise Violation(f"{site.file} is up, but `{' '.join(words)}` fails")

    def load_the_wrong_file(self, site: Site) -> None:
        if self.run(site, "rules", "load", site.file, "--timeout", 1):
            raise Violation("a cluster file was loaded as rules")

    def leave_and_join(self, site: Site) -> None:
        host = self.random.choice(self.hosts(site)[:-1] if site.job_rules else self.hosts(site))  # The job writes on the last.
        for verb in self.random.choice([["join"], ["leave", "join"], ["leave", "leave", "join", "join"]]):
            result = self.run(site, "host", verb, host)
            if verb == "join" and bool(result) != site.up:
                raise Violation(f"`host join` ended with {result.status}")

    def fence_a_stranger(self, site: Site) -> None:
        if self.run(site, "host", "fence", self.random.choice(["coordinator0", "host9"]), "--timeout", 1):
            raise Violation("something that is no host was fenced")

    def start_a_second_agent(self, site: Site) -> None:
        if site.up and self.run(site, "agent", "--name", self.random.choice(["coordinator0", "host0"])):
            raise Violation("a member ran twice")

    def run_init_again(self, site: Site) -> None:
        folder = self.folder / f"init{self.new_name()}"
        folder.symlink_to(site.file.parent)
        self.finish(self.start("init", folder, *self.random.choice(["", "--hosts 127.0.0.9"]).split()))

    def replace_certificates(self, site: Site) -> None:
        for _ in range(self.random.randint(1, 4)):
            self.run(site, "certificates", self.random.choice(["renew", "rotate", "rotate", "list"]))

    def change_a_setting(self, site: Site) -> None:
        """The change takes effect at the next start. It stays only if it is sound."""
        key, value, sound = self.random.choice([
            ("heap_bytes", 1 << 28, True), ("heap_bytes", 1 << 27, True), ("retired_limit_bytes", 1 << 20, True),
            ("fanout", 2, True), ("early_checkpoint_bytes", 1, True), ("fence_after_ms", 1000, True),
            ("fanout", 1, False), ("heap_bytes", '"1GB"', False), ("fanuot", 4, False), ("version", 7, False)])
        before = site.file.read_text()
        site.file.write_text(f"{key} = {value}\n" + re.sub(rf"(?m)^{key} = .*\n", "", before))
        self.history.append(f"{site.file}: {key} = {value}")
        if sound:
            return
        result = self.run(site, *self.random.choice([["up"], ["down"], ["down", "--erase"], ["status"]]))
        if result or key not in result.output:
            raise Violation(f"a bad {key} was not refused by name")
        site.file.write_text(before)

    def leave_files_about(self, site: Site) -> None:
        state = site.file.parent / re.findall(r'state_directory = "(.*)"', site.file.read_text())[0]
        places = [site.file.parent, state, *sorted(state.glob("coordinator*/etcd")), *sorted(state.glob("host*"))]
        path = self.random.choice(places) / self.random.choice(["lost+found", "backup", "notes.txt"])
        if path.parent.is_dir() and not path.exists():
            path.write_text("mine\n") if path.suffix else path.mkdir()
            self.bystanders.append(path)
            self.history.append(f"made {path}")

    def step(self, site: Site, *more: Callable[[Site], None]) -> None:
        """`more` are the actions that may stop a cluster or discard its changes."""
        self.random.choice([
            self.found_beside, self.write_a_second_file, self.copy_folder, self.up, self.up, self.up,
            self.up_with_other_settings, self.insert, self.insert, self.delete, self.reload, self.look_around,
            self.load_the_wrong_file, self.leave_and_join, self.fence_a_stranger, self.start_a_second_agent,
            self.run_init_again, self.replace_certificates, self.change_a_setting, self.leave_files_about,
            self.leave_files_about, *more])(site)
        self.check_all()

    def step_anywhere(self, site: Site) -> None:
        self.step(site, self.down, self.down, self.erase, self.roll_back)

    def work_beside_job(self, job: Site, steps: int) -> None:
        """Every other step is on the job's cluster. In the end its first authority is no longer trusted."""
        settings = job.file.read_text()
        authority = next(job.file.parent.glob("**/tls*/ca.crt"))
        first_authority = authority.read_text()
        for step in range(steps):
            if (site := self.random.choice(self.sites) if step % 2 else job) is job:
                self.step(job, self.replace_certificates, lambda _: self.restart_under_the_job(job, settings))
            else:
                self.step_anywhere(site)
        while first_authority in authority.read_text():
            if not self.run(job, "certificates", "rotate"):
                raise Violation(f"{job.file} cannot replace its authority")
        self.check_all()
        for site in [site for site in self.sites if site is not job]:
            self.erase(site)
        job.file.write_text(settings)
        self.domains.difference_update(re.findall(r'domain = "(.*)"', settings))

    def work(self, steps: int) -> None:
        for _ in range(steps):
            if not self.sites:
                self.found(self.folder / f"site{self.new_name()}")
            self.step_anywhere(self.random.choice(self.sites))
        for site in self.sites:
            self.down(site)
        for site in list(self.sites):
            self.up(site)
            self.check_all()
            self.erase(site)
        if left := [name for name in self.domains if Path(f"/dev/shm/gracetree.{name}").exists()]:
            raise Violation(f"domains {left} outlive their erased clusters")

    def clean_up(self) -> None:
        """Ends the agents that this run started, which have its folder among their arguments."""
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if f"{self.folder}/".encode() in (process / "cmdline").read_bytes():
                    os.kill(int(process.name), signal.SIGKILL)
        time.sleep(0.1)
        for name in self.domains:
            Path(f"/dev/shm/gracetree.{name}").unlink(missing_ok=True)
        shutil.rmtree(self.folder, ignore_errors=True)


@contextlib.contextmanager
def operator_in(folder: Path, program: str, seed: int) -> Iterator[Operator]:
    operator = Operator(program, seed, folder)
    try:
        yield operator
    except Violation as violation:
        print(*operator.history[-25:], f"violation: {violation} (seed {seed})", sep="\n")
        sys.exit(1)
    finally:
        operator.clean_up()


def main(program: str, first_seed: str, seeds: str, steps: str) -> int:
    for seed in range(int(first_seed), int(first_seed) + int(seeds)):
        with operator_in(Path(tempfile.mkdtemp(prefix="gracetree-operator-")), os.path.abspath(program), seed) as operator:
            operator.work(int(steps))
    print(f"{seeds} seeds of {steps} steps, no violation")
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 5 else __doc__)
