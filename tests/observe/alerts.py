#!/usr/bin/env python3
"""Causes the fault behind each shipped alert, and has promtool judge the real metrics from before and after.

Usage: alerts.py BUILD_DIR [SUITE]
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

BUILD = Path(sys.argv.pop(1)).resolve()
RULES = Path(__file__).resolve().parents[2] / "packaging" / "alerts.yml"
RULE = "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF"


class Alerts(unittest.TestCase):
    target = []

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="gracetree-alerts-")))

    def gracetree(self, *words, check=True):
        done = subprocess.run([BUILD / "gracetree", *map(str, words)], capture_output=True, text=True, check=False)
        if check:
            self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def scrape(self):
        lines = self.gracetree("metrics", *self.target).splitlines()
        return dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#") and "_bucket{" not in line)

    def objection(self, alert, before, after):
        """promtool's output, unless the alert is quiet through five minutes like `before`, and fires within three like `after`."""
        series = [{"series": name, "values": " ".join([before.get(name, "_")] * 6 + [after.get(name, "_")] * 4)}
                  for name in before.keys() | after.keys()]
        query = f'count(ALERTS{{alertname="Gracetree{alert}", alertstate="firing"}}) > bool 0'
        checks = [{"expr": query, "eval_time": "5m", "exp_samples": []},
                  {"expr": query, "eval_time": "8m", "exp_samples": [{"labels": "{}", "value": 1}]}]
        file = self.folder / "test.yml"
        file.write_text(json.dumps({"rule_files": [str(RULES)], "tests": [
            {"interval": "1m", "input_series": series, "promql_expr_test": checks}]}))
        done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True, check=False)
        return f"promtool exited with {done.returncode}: {done.stdout}{done.stderr}" if done.returncode else None

    def evidence(self, before, after):
        lines = ["Each series that is not 0 throughout, before and after:"]
        for name in sorted(before.keys() | after.keys()):
            if (values := [each.get(name, "absent") for each in (before, after)]) != ["0", "0"]:
                lines.append(" ".join([name, *values]))
        lines.append(self.gracetree("status", *self.target, check=False))
        logs = [line for log in self.folder.glob("state/*/agent.log") for line in log.read_text().splitlines()[-20:]]
        return "\n".join(lines + sorted(logs))

    def expect(self, before, *alerts):
        deadline = time.monotonic() + 60
        for alert in alerts:
            self.assertTrue(self.objection(alert, before, before), f"{alert} fires with no fault")
            while objection := self.objection(alert, before, after := self.scrape()):
                if time.monotonic() >= deadline:
                    self.fail(f"{alert} did not fire\n{objection}{self.evidence(before, after)}")
                time.sleep(0.2)


class DomainAlerts(Alerts):
    def cause(self, fault, *alerts):
        self.target = [f"alerts-{os.getpid()}"]
        self.addCleanup(self.gracetree, "segments", "--remove", *self.target)
        with subprocess.Popen([BUILD / "misbehave", *self.target, fault], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as program:
            program.stdout.readline()
            keepers = f'gracetree_housekeeping_processes{{domain="{self.target[0]}"}}'
            while (before := self.scrape())[keepers] == "0":
                time.sleep(0.05)
            print(file=program.stdin, flush=True)
            self.expect(before, *alerts)

    def test_stall(self):
        self.cause("stall", "ReaderStalled", "StallReported")

    def test_nesting(self):
        self.cause("nesting", "NestingError")

    def test_cap(self):
        self.cause("cap", "NearRetiredCap", "WritersRefused")

    def test_no_housekeeper(self):
        self.cause("unkept", "NoHousekeeper")


class ClusterAlerts(Alerts):
    def setUp(self):
        super().setUp()
        self.file = self.folder / "cluster.toml"
        self.target = ["--cluster", self.file, "--host", "host0"]
        self.addCleanup(self.gracetree, "down", "--cluster", self.file, "--erase", check=False)
        self.gracetree("up", "--cluster", self.file, "--hosts", "2", "--heap", "128MiB", "--tls")
        self.gracetree("rules", "insert", "1", RULE, "--wait", *self.target)
        # An alert on a counter's rise needs the counter in the baseline, which lacks it if no root answered.
        deadline = time.monotonic() + 60
        while 'gracetree_cluster_reports_total{kind="breach"}' not in (before := self.scrape()):
            self.assertLess(time.monotonic(), deadline, "the root's counters never came")
            time.sleep(0.2)
        self.before = before

    def status(self):
        return json.loads(self.gracetree("status", "--json", *self.target))

    def agent(self, name):
        """The process id of one of this cluster's agents."""
        for entry in Path("/proc").glob("[0-9]*/cmdline"):
            try:
                words = entry.read_text().split("\0")
            except (OSError, ValueError):
                continue
            if "agent" in words and str(self.file) in words and name in words:
                return int(entry.parent.name)
        raise LookupError(name)

    def test_coordinators_die(self):
        root = self.status()["cluster"]["root"]["name"]
        standbys = [name for name in (f"coordinator{index}" for index in range(3)) if name != root]
        os.kill(self.agent(standbys[0]), signal.SIGKILL)
        self.expect(self.before, "SilentCoordinator")
        os.kill(self.agent(root), signal.SIGKILL)
        self.expect(self.before, "NoRoot")
        time.sleep(3)
        self.gracetree("rules", "insert", "2", RULE, "--timeout", "5", *self.target, check=False)
        self.expect(self.before, "ClusterWritersRefused")
        os.kill(self.agent("host0"), signal.SIGKILL)
        self.expect(self.before, "Unreadable")

    def test_a_fenced_host_returns_and_the_root_changes(self):
        victim = self.agent("host1")
        os.kill(victim, signal.SIGSTOP)
        try:
            self.expect(self.before, "SilentHost")
            self.gracetree("host", "fence", "host1", *self.target)
        finally:
            os.kill(victim, signal.SIGCONT)
        self.expect(self.before, "Breach")
        epoch = self.status()["cluster"]["epoch"]
        os.kill(self.agent(self.status()["cluster"]["root"]["name"]), signal.SIGKILL)
        while self.status()["cluster"]["epoch"] <= epoch:
            time.sleep(0.2)
        self.expect(self.before, "Breach")

    def test_a_standbys_etcd_cannot_start(self):
        root = self.status()["cluster"]["root"]["name"]
        index = next(index for index in range(3) if f"coordinator{index}" != root)
        self.target[-1] = f"coordinator{index}"
        deadline = time.monotonic() + 60
        while (before := self.scrape())["gracetree_cluster_member_troubled"] != "0":
            self.assertLess(time.monotonic(), deadline, "a healthy standby stays troubled")
            time.sleep(0.2)
        agent = self.agent(self.target[-1])
        (etcd,) = (int(child) for each in Path(f"/proc/{agent}/task").glob("*/children") for child in each.read_text().split()
                   if Path(f"/proc/{child}/comm").read_text() == "etcd\n")
        port = int(re.findall(r"etcd_peer_port = (\d+)", self.file.read_text())[index])
        os.kill(agent, signal.SIGSTOP)
        os.kill(etcd, signal.SIGKILL)
        squatter = None
        while not squatter and time.monotonic() < deadline + 60:
            with contextlib.suppress(OSError):
                squatter = self.enterContext(socket.create_server(("127.0.0.1", port)))
            time.sleep(0.05)
        os.kill(agent, signal.SIGCONT)
        self.expect(before, "MemberTroubled")

    def test_segment_removed(self):
        Path("/dev/shm").joinpath(*[path.name for path in Path("/dev/shm").glob(
            f"*{self.status()['domains'][0]['name']}")]).unlink()
        self.expect(self.before, "SegmentRemoved")

    def test_table_nearly_full(self):
        table = self.status()["cluster"]["table"]
        rules = self.folder / "rules"
        rules.write_text(self.gracetree("rules", "generate", "--count", (table["room_bytes"] * 93 // 100 - table["used_bytes"]) // 65536,
                                        "--seed", 1))
        self.gracetree("rules", "load", rules, "--rule-bytes", 65536, *self.target)
        self.expect(self.before, "TableNearlyFull")

    def test_certificate_expiring(self):
        tls = self.folder / "tls"
        request = subprocess.check_output(["openssl", "x509", "-x509toreq", "-in", tls / "host0.crt", "-key",
                                           tls / "host0.key", "-copy_extensions", "copy"])
        subprocess.run(["openssl", "x509", "-req", "-copy_extensions", "copy", "-CA", tls / "ca.crt",
                        "-CAkey", tls / "ca.key", "-days", "5", "-set_serial", "7", "-out", tls / "new"],
                       input=request, check=True, capture_output=True)
        (tls / "new").replace(tls / "host0.crt")
        self.expect(self.before, "CertificateExpiring")

    def test_log_lost(self):
        state = self.folder / re.search(r'state_directory = "(.*)"', self.file.read_text())[1]
        coordinators = [f"coordinator{index}" for index in range(3)]
        self.gracetree("down", "--cluster", self.file)
        for name in coordinators:
            shutil.copytree(state / name, self.folder / "older" / name, ignore=shutil.ignore_patterns("*.sock"))
        self.gracetree("up", "--cluster", self.file)
        self.gracetree("rules", "insert", "2", RULE, "--wait", *self.target)
        for name in coordinators:
            os.kill(self.agent(name), signal.SIGKILL)
        time.sleep(1)
        for name in coordinators:
            shutil.rmtree(state / name)
            (self.folder / "older" / name).rename(state / name)
        self.gracetree("up", "--cluster", self.file)
        self.expect(self.before, "LogLost")


unittest.main()
