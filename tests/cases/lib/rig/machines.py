"""A cluster whose members each have a machine of their own: a DNS name, a firmware UUID, a boot id and an uptime."""
import itertools
import shutil
import subprocess
import time
import uuid
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from signal import SIGKILL

from auditor.faults import send
from rig import members
from rig.core import gt
from rig.network import Cluster

LINE_BYTES = 64
# A domain opens only under the boot id that it was made with. So a program gets that of the first member among its arguments.
ON_ITS_MACHINE = """#!/bin/sh
member=host0
for word; do [ -f "{boots}/$word" ] && member=$word && break; done
exec unshare --mount --propagation slave sh -ec 'mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@"' "{boots}/$member" {program} "$@"
"""


def new_id():
    return str(uuid.uuid4())


def on_its_machine(program):
    """Returns a stand-in for the program, which is alone in its folder."""
    stand_in = Path("stand-ins", name := Path(program).name, name).absolute()
    stand_in.parent.mkdir(parents=True)
    stand_in.write_text(ON_ITS_MACHINE.format(boots=Path("boots").absolute(), program=shutil.which(program)))
    stand_in.chmod(0o755)
    return stand_in


@dataclass
class Machine:
    firmware: str = field(default_factory=new_id)
    boot_id: str = field(default_factory=new_id)
    booted: float = field(default_factory=time.monotonic)


class Machines(Cluster):
    def __init__(self, *words, **settings):
        self.machines, self.starts, self.spare_addresses = defaultdict(Machine), itertools.count(), itertools.cycle(range(100, 250))
        subprocess.run(["mount", "--make-rshared", "/"], check=True)  # So that no machine keeps a volume that has been unmounted.
        super().__init__(*words, **settings)
        Path("boots").mkdir()
        for name in self.members:
            self.boot(name)
        self.numbers, self.address = self.address, {name: name + ".test" for name in self.members}
        Path("hosts").write_text("")
        self.publish_addresses()
        Path("nsswitch.conf").write_text("hosts: files\n")
        for file in "hosts", "nsswitch.conf":
            subprocess.run(["mount", "--bind", file, "/etc/" + file], check=True)
        for name, number in self.numbers.items():
            members.edit(f'"{number}"', f'"{self.address[name]}"', "site/cluster.toml")
        shutil.rmtree("site/tls")
        gt("init", "site", show=False)

    def publish_addresses(self):
        """The file keeps its length, so that no lookup finds it empty."""
        lines = ["127.0.0.1 localhost", *(f"{number} {self.address[name]}" for name, number in self.numbers.items())]
        with open("hosts", "r+") as file:
            file.write("".join(line.ljust(LINE_BYTES) + "\n" for line in lines))

    def inside(self, name):
        own = self.machines[name]
        return [*super().inside(name),
                *members.machine(f"machines/{next(self.starts)}", time.monotonic() - own.booted, own.firmware, own.boot_id)]

    def end_container(self, name):
        """After its agent has ended. A keeper of etcd's files outlives that."""
        send(self.switch.pids(self.members.index(name)), SIGKILL)
        members.reboot(name)

    def boot(self, name):
        self.machines[name] = Machine(self.machines[name].firmware)
        Path("boot").write_text(self.machines[name].boot_id + "\n")
        Path("boot").replace(Path("boots", name))

    def replace_machine(self, name):
        self.machines[name] = Machine()
        self.boot(name)

    def readdress(self, name):
        """Packets for its old address then get no answer."""
        old, new = self.numbers[name], f"{self.numbers[name].rpartition('.')[0]}.{next(self.spare_addresses)}"
        subprocess.run([*self.inside(name), "ip", "-batch", "-"], check=True, text=True,
                       input=f"address del {old}/24 dev eth0\naddress add {new}/24 dev eth0\n")
        self.numbers[name] = new
        self.publish_addresses()
