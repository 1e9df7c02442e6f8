"""A cluster whose members each have a network namespace, for the audit and the cases. Needs root."""
import json
import os
from collections.abc import Iterable, Mapping
from pathlib import Path

from .faults import run

NAMESPACES = Path(__file__).resolve().parents[2] / "namespaces"


class Switch:
    """Machines from harness/namespaces, which are numbered from 0."""

    def __init__(self, machines: int, subnet: str = "10.214.0"):
        self._name, self._subnet = f"gracetree-audit-{os.getpid()}", subnet
        self.own_address = f"{subnet}.254"  # on side 0
        self.on_switch = ["nsenter", f"--net=/run/netns/{self._name}"]  # a wrapper, as inside() returns
        try:
            run(NAMESPACES, self._name, "create", subnet, machines)
            run(*self.on_switch, "ip", "address", "add", f"{self.own_address}/24", "dev", "side0")
        except BaseException:
            self.destroy()
            raise

    def destroy(self) -> None:
        run(NAMESPACES, self._name, "destroy")

    def address(self, machine: int) -> str:
        return f"{self._subnet}.{machine + 1}"

    def inside(self, machine: int) -> list[str]:
        """A wrapper that runs a program on a machine."""
        return ["nsenter", f"--net=/run/netns/{self._name}-{machine}"]

    def inside_with_clock(self, machine: int) -> list[str]:
        """As inside(), with a monotonic clock of the machine's own."""
        return [str(NAMESPACES), self._name, "run", str(machine)]

    def pids(self, machine: int) -> list[int]:
        return list(map(int, run("ip", "netns", "pids", f"{self._name}-{machine}").split()))

    def plug(self, machines: Iterable[int], side: int) -> None:
        run(NAMESPACES, self._name, "plug", side, *machines)

    def unplug(self, machine: int) -> str:
        """Moves the switch's end of a machine's cable to this process's namespace, and returns the device's name."""
        run(*self.on_switch, "ip", "link", "set", f"port{machine}", "netns", os.getpid(), "up")
        return f"port{machine}"

    def throttle(self, machine: int, rate: str, burst: str = "32k") -> None:
        """Slows what a machine receives."""
        run(*self.on_switch, *f"tc qdisc replace dev port{machine} root tbf rate {rate} burst {burst} latency 100ms".split())

    def init_cluster(self, program: str | Path, folder: Path, coordinators: int, hosts: int, settings: Mapping[str, object],
                     *options: object) -> Path:
        """Runs `gracetree init` for the first machines, and returns the cluster file with these settings in it."""
        addresses = [self.address(machine) for machine in range(coordinators + hosts)]
        run(program, "init", folder, "--coordinators", ",".join(addresses[:coordinators]),
            "--hosts", ",".join(addresses[coordinators:]), *options)
        file = folder / "cluster.toml"
        kept = [line for line in file.read_text().splitlines() if line.split(" ")[0] not in settings]
        file.write_text("\n".join([*(f"{key} = {json.dumps(value)}" for key, value in settings.items()), *kept, ""]))
        return file
