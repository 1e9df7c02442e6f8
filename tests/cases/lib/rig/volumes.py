"""A member's folder on a thinly provisioned ext4 volume, which can fail writes, lose power, and be lost or put back."""
import fcntl
import mmap
import os
import struct

from auditor.faults import cut_power
from rig.core import folder, need
from rig.disks import eventually, sh

FIBMAP, BLOCK = 1, 4096


def shell(command):
    code, out = sh("sh", "-ec", command)
    need(code == 0, f"{command}: {out}")


class Volume:
    def __init__(self, name):
        self.folder, self.pool = folder(name), os.path.abspath(name + ".pool")
        self.image = self.pool + "/image"
        self.taken = {}  # What the blocks that run_dry() took from files held, by their offsets in the image.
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

    def take_blocks(self, path, blocks):
        """Gives them back to the pool. Until mend(), the page cache answers reads."""
        with open(path, "rb") as file, open(self.image, "r+b") as image, mmap.mmap(image.fileno(), 0) as disk:
            file.read()
            for block in blocks:
                offset = BLOCK * struct.unpack("I", fcntl.ioctl(file, FIBMAP, struct.pack("I", block)))[0]
                need(offset, f"{path} has a hole")
                self.taken[offset] = disk[offset:offset + BLOCK]
                disk.madvise(mmap.MADV_REMOVE, offset, BLOCK)

    def run_dry(self, overwritten=()):
        """From now on a write to a block that was free fails as it is flushed. The journal has its blocks.

        So does a write to `overwritten`, pairs of a file and its blocks, as if a snapshot shared those.
        """
        shell(f"fallocate -l 900M {self.image}; sync -f {self.folder}; fstrim {self.folder}")
        for path, blocks in overwritten:
            self.take_blocks(path, blocks)
        sh("sh", "-c", f"mount -o remount,size=$(($(df -B1 --output=used {self.pool} | tail -n 1) + 1048576)) {self.pool}")
        sh("sh", "-c", f"cat /dev/zero > {self.pool}/filler")

    def has_failed(self):
        device = os.path.basename(sh("findmnt", "-no", "SOURCE", self.folder)[1].strip())
        return int(open(f"/sys/fs/ext4/{device}/warning_count").read()) > 0

    def mend(self):
        """A block whose write failed has its old contents. Its file must have no writer meanwhile."""
        if self.taken:
            sh("sync", "-f", self.folder)
        shell(f"rm -f {self.pool}/filler; mount -o remount,size=2G {self.pool}")
        with open(self.image, "r+b") as image:
            while self.taken:
                offset, contents = self.taken.popitem()
                if not any(os.pread(image.fileno(), BLOCK, offset)):
                    os.pwrite(image.fileno(), contents, offset)

    def cut_power(self):
        cut_power(self.folder)

    def back_up(self):
        shell(f"fsfreeze -f {self.folder}; cp --sparse=always {self.image} {self.image}.old; fsfreeze -u {self.folder}")

    def put_back(self):
        os.replace(self.image + ".old", self.image)

    def remove(self):
        self.unmount()
        shell(f"umount --lazy {self.pool}")
