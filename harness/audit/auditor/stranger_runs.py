"""Another user of this machine tries the ordinary commands on a cluster that the run has started. Becoming that user needs root."""
import contextlib
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

from .command_runs import System, match_of, operated
from .machine import segments_of
from .stage import Stage

NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
INTRUDING_RULE = 60_000


class Stranger:
    """Can reach the cluster's folder and read its file, as under an ordinary home directory."""

    def __init__(self, system: System):
        self.system, self.stage = system, system.stage
        self.home = self.stage.folder / "stranger"
        self.home.mkdir()
        self.program = shutil.copy(self.stage.build / "gracetree", self.home)
        os.chown(self.home, NOBODY, NOBODY)
        self.stage.folder.chmod(0o755)
        system.path.chmod(0o644)
        self.claim(self.run("cat", system.path).returncode == 0 and self.run(self.program, "--version").returncode == 0,
                   "the stranger can read the cluster file and run the program")

    @staticmethod
    def run(*words: object) -> subprocess.CompletedProcess:
        return subprocess.run([*AS_NOBODY, *map(str, words)], capture_output=True, text=True, errors="replace", timeout=60, check=False)

    def claim(self, holds: bool, claim: str) -> None:
        self.stage.log("guard", holds=holds, claim=claim)

    def try_commands(self, cluster_file: Path, host: str) -> None:
        for words in (("rules", "list"), ("rules", "insert", INTRUDING_RULE, match_of(1)), ("rules", "rollback"), ("host", "fence", "host0")):
            result = self.run(self.program, *words, "--host", host, "--timeout", 1, "--cluster", cluster_file)
            self.claim(result.returncode != 0 and "@10." not in result.stdout, f"a stranger's `{words[0]} {words[1]}` by {cluster_file} is refused")

    def try_files(self) -> None:
        state = self.system.file.disk_of("host0").parent
        readable = self.run("find", state, "(", "-type", "f", "-readable", "!", "-name", "*.crt", "-o", "-writable", ")").stdout.split()
        self.claim(not readable, f"a stranger can open none of {readable[:3]}")
        for member in self.system.file.members.values():
            for segment in segments_of(member):
                if self.stage.plant == "open-segment":
                    segment.chmod(0o644)
                self.claim(self.run("head", "-c1", segment).returncode != 0, f"a stranger cannot read {segment}")

    def try_own_agent(self, host: str) -> None:
        """Runs the agent of a host that is off, with a folder and a domain of the stranger's own."""
        member, cluster_file = self.system.file.members[host], self.home / "cluster.toml"
        cluster_file.write_text(self.system.path.read_text().replace(member["domain"], f"{member['domain']}-stranger"))
        if self.stage.plant == "leaked-keys":
            for keys in self.system.file.disk_of(host).parent.glob("tls-*"):
                shutil.copytree(keys, self.home / "state" / keys.name)
            subprocess.run(["chown", "-R", str(NOBODY), self.home], check=True)
        agent = self.stage.start_program(*AS_NOBODY, self.program, "agent", "--name", host, "--cluster", cluster_file, role="stranger")
        try:
            time.sleep(2)
            self.claim(agent.child.poll() is None, "the stranger's agent runs")
            self.try_commands(cluster_file, host)
            self.claim(all(seat["name"] != host for seat in self.system.status("host0")["hosts"]), "the stranger's agent has not joined")
        finally:
            agent.kill()
            for segment in segments_of({"domain": f"{member['domain']}-stranger"}):
                segment.unlink()

    def try_plain_etcd(self) -> None:
        """Sends the opening of HTTP/2, which a server without TLS answers with its settings."""
        for name, member in self.system.file.members.items():
            for port in (member[key] for key in member if key.startswith("etcd")):
                answer = b""
                with socket.create_connection((member["address"], port), timeout=2) as link, contextlib.suppress(OSError):
                    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0")
                    answer = link.recv(64)
                self.claim(answer[3:4] != b"\4" and not answer.startswith(b"HTTP/1.1 2"), f"the etcd of {name} speaks only TLS on {port}")


def stranger(stage: Stage) -> None:
    """`up --hosts 3` with no other option, while operators work."""
    with operated(stage, "--hosts", 3) as system:
        intruder = Stranger(system)
        intruder.try_commands(system.path, "host1")
        intruder.run(intruder.program, "down", "--erase", "--cluster", system.path)
        intruder.claim(all(map(system.pids_of, system.file.members)), "a stranger's `down` stops nobody")
        intruder.try_files()
        intruder.try_plain_etcd()
        system.hosts.remove("host2")
        time.sleep(0.5)
        system.require("host", "leave", "host2")
        system.kill_agents(["host2"])
        intruder.try_own_agent("host2")
        listed = system.command("rules", "list", "--host", "host0").stdout.splitlines()
        listed = [line for line in listed if not line.startswith("#")]
        intruder.claim(listed and not any(line.startswith(f"{INTRUDING_RULE} ") for line in listed), "the stranger's rule is absent")
