"""A cluster that the previous release began, whose agents can be restarted under either release."""
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from rig.core import FILE, gt, until
from rig.members import spawn, state, stop

NEW = "gracetree"


@contextmanager
def installed_at(prefix: str) -> Iterator[None]:
    """Within it, commands and programs that are compiled are those of that release."""
    own = {each: os.environ[each] for each in ("PREFIX", "PATH", "PKG_CONFIG_PATH", "LD_LIBRARY_PATH")}
    os.environ.update({each: value.replace(own["PREFIX"], prefix) for each, value in own.items()})
    yield
    os.environ.update(own)


def upgrade_status(*words: object) -> dict[str, Any]:
    return dict(json.loads(gt("upgrade", "status", "--json", *words, show=False).stdout))


class Rolling:
    def __init__(self, prefix: str, hosts: int, *options: str) -> None:
        """With no `hosts` it is one machine, with one host and one coordinator."""
        self.old = prefix + "/bin/gracetree"
        self.coordinators = [f"coordinator{n}" for n in range(3 if hosts else 1)]
        self.hosts = [f"host{n}" for n in range(hosts or 1)]
        self.members = self.coordinators + self.hosts
        self.agents: dict[str, subprocess.Popen[str]] = {}
        gt("up", *(["--hosts", hosts] if hosts else []), *options, program=self.old, show=False)
        gt("down", program=self.old, show=False)
        for name in self.members:
            self.start(name, self.old)
        for name in self.members:
            self.await_ready(name)

    def start(self, name: str, program: str) -> None:
        self.agents[name] = spawn(name, program, "agent", "--cluster", FILE, "--name", name)

    def await_ready(self, name: str) -> None:
        until(lambda: state(name) in ("joined", "standby", "root"), 90, f"{name} is ready", step=0.05)

    def stop(self, name: str) -> None:
        """As a supervisor does. The agent itself stops its etcd."""
        self.agents[name].terminate()
        self.agents[name].wait(60)

    def kill(self, name: str) -> None:
        stop(self.agents[name], how=signal.SIGKILL)

    def restart(self, name: str, program: str) -> None:
        self.stop(name)
        self.start(name, program)
        self.await_ready(name)

    def root(self) -> str:
        return str(until(lambda: next((name for name in self.coordinators if state(name) == "root"), None), 60, "a root"))
