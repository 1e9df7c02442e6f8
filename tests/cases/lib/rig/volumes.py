"""A member's folder on a thinly provisioned ext4 volume, which can fail writes, lose power, and be lost or put back."""
import fcntl
import os
import struct

from rig.core import folder, need
from rig.disks import eventually, sh

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def shell(command):
    code, out = sh("sh", "-ec", command)
    need(code == 0, f"{command}: {out}")


class Volume:
    def __init__(self, name):
        self.folder, self.pool = folder(name), os.path.abspath(name + ".pool")
        self.image = self.pool + "/image"
        shell(f"mkdir -p {self.folder} {self.pool}; mount -t tmpfs -o size=2G pool {self.pool}")
        self.format()
        self.mount()

    def format(self):
        shell(f"rm -f {self.image}; truncate -s 900M {self.image}; mkfs.ext4 -q -b 4096 -N 4096 -J size=8 {self.image}")
        shell(f"fallocate -l 8M {self.image}")

    def mount(self):
        shell(f"mount -o loop {self.image} {self.folder}; chmod 700 {self.folder}")

    def unmount(self):
        need(eventually(10, lambda: sh("umount", self.folder)[0] == 0), "umount")

    def run_dry(self):
        """From now on a write to a block that was free fails as it is flushed. The journal has its blocks."""
        shell(f"fallocate -l 900M {self.image}; sync -f {self.folder}; fstrim {self.folder}")
        sh("sh", "-c", f"mount -o remount,size=$(($(df -B1 --output=used {self.pool} | tail -n 1) + 1048576)) {self.pool}")
        sh("sh", "-c", f"cat /dev/zero > {self.pool}/filler")

    def has_failed(self):
        device = os.path.basename(sh("findmnt", "-no", "SOURCE", self.folder)[1].strip())
        return int(open(f"/sys/fs/ext4/{device}/warning_count").read()) > 0

    def mend(self):
        shell(f"rm -f {self.pool}/filler; mount -o remount,size=2G {self.pool}")

    def cut_power(self):
        """Nothing more reaches the disk."""
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def back_up(self):
        shell(f"fsfreeze -f {self.folder}; cp --sparse=always {self.image} {self.image}.old; fsfreeze -u {self.folder}")

    def put_back(self):
        os.replace(self.image + ".old", self.image)

    def remove(self):
        self.unmount()
        shell(f"umount --lazy {self.pool}")
