#!/usr/bin/env python3
"""The main job on 4 hosts under the external checker, while the careless operator works and the authority is replaced.

The runner judges every read, section and free, and every record. It counts on being the only one to change the rules
and to stop members, so on its cluster the operator does everything else; main_job.py --careless covers those two.
Usage: checked_job.py PROGRAM SET SEED SECONDS    SET.rules and SET.trace are a ClassBench set.
"""
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from careless import Operator, Site, Violation, operator_in

HOSTS = 4
MEMBERS = [f"coordinator{index}" for index in range(3)] + [f"host{index}" for index in range(HOSTS)]
WORKLOAD = """
seed = {seed}
machine = {{ hosts = {hosts}, processors = 64, writers = 2 }}
table = {{ rules = "{rules}.rules", packets = "{rules}.trace" }}
phase = [{{ duration = "{seconds}s", idle_fraction = 0.5, reads_per_second = 2_000_000, replaces_per_second = 50_000 }}]
"""
ROTATION_SECONDS = 10  # between steps, as docs/reference/security.md asks


def replace_certificates(operator: Operator, site: Site, results: list[bool]) -> None:
    for verb in ("rotate", "rotate", "renew", "rotate"):
        results.append(bool(operator.run(site, "certificates", verb)))
        time.sleep(ROTATION_SECONDS if verb == "rotate" else 1)


def work(operator: Operator, rules: Path, seed: int, seconds: int) -> None:
    folder = operator.folder
    (folder / "job.toml").write_text(WORKLOAD.format(seed=seed, hosts=HOSTS, rules=rules, seconds=seconds))
    network = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
    addresses = [f"{network}.{index + 1}" for index in range(len(MEMBERS))]
    operator.finish(operator.start("init", "fleet", "--state", folder / "state", "--coordinators", ",".join(addresses[:3]),
                                   "--hosts", ",".join(addresses[3:])))
    site = Site(folder / "fleet/cluster.toml", 0)
    runs = [subprocess.Popen([operator.program, "run", folder / "job.toml", "--json", "--cluster", site.file, "--member", member],
                             stdout=subprocess.PIPE, text=True) for member in MEMBERS]
    while not (files := list(folder.glob("state/run-*/host0.toml"))) or not operator.run(
            job := Site(files[0], 0), "rules", "lookup", "0.0.0.0", "0.0.0.0", 0, 0, 0):
        if runs[2].poll() is not None:
            raise Violation("the job does not start")
        time.sleep(0.1)
    end = time.monotonic() + seconds - 5
    replaced: list[bool] = []
    replacing = threading.Thread(target=replace_certificates, args=(operator, site, replaced), daemon=True)
    replacing.start()
    while time.monotonic() < end:
        if not operator.sites:
            operator.found(folder / f"site{operator.new_name()}")
        operator.step_anywhere(operator.random.choice(operator.sites))
        operator.random.choice([operator.look_around, operator.fence_a_stranger, operator.load_the_wrong_file,
                                operator.up_with_other_settings])(job)
        # The job has the ports of this file's cluster, and the folders of its own.
        if operator.run(operator.random.choice([site, job]), "agent", "--name", operator.random.choice(MEMBERS)):
            raise Violation("a member ran twice")
    report = json.loads([run.communicate()[0] for run in runs][2])
    phase = report["phases"][0]
    print(f"{len(operator.history)} commands; {report['checker']}; {report['frees']}; {phase['replaces_per_second']:.0f} "
          f"replacements a second, {phase['replaces_refused']} refused; retire to free {phase['retire_to_free_us']}")
    if replacing.is_alive() or not all(replaced):
        raise Violation("the certificates were not replaced in time")
    if not report["ok"] or phase["replaces_refused"] != 0:
        raise Violation(f"the job failed: {report.get('failures')} {report['reports']}")


def main(program: str, rules: str, seed: str, seconds: str) -> None:
    with operator_in(Path(tempfile.mkdtemp(prefix="gracetree-operator-")), os.path.abspath(program), int(seed)) as operator:
        work(operator, Path(rules).resolve(), int(seed), int(seconds))


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*sys.argv[1:])
