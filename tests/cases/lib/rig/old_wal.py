"""A lone coordinator of 0.5.0 is killed, something befalls its log.sqlite-wal, and it is upgraded."""
import glob
import json
import os
import pathlib
import signal

from rig.core import CONTROL, folder, gt, until
from rig.sqlite_log import LOG, expect_position
from rig.system import listed, rule, segment, start, state, stop

WAL = pathlib.Path(LOG + "-wal")
FRAME = 24 + 16384


class Release:
    def __init__(self, prefix):
        self.prefix, self.rules, self.last_position = prefix, 0, None
        self.run("up", "--heap", "64MiB")
        self.insert()

    def run(self, *words, **options):
        program = (f"LD_LIBRARY_PATH={self.prefix}/lib", self.prefix + "/bin/gracetree")
        return gt(*program, *words, program="env", show=False, **options).stdout

    def insert(self):
        self.rules += 1
        self.run("rules", "insert", self.rules, rule(self.rules), "--wait")

    def load(self, count):
        self.rules = count
        self.run("rules", "load", "-", "--wait", stdin=self.run("rules", "generate", "--count", count, "--actions"))

    def position(self):
        return json.loads(self.run("status", "--json"))["cluster"]["root"]["accepted"]

    def restart_coordinator(self):
        """Empties the write-ahead log into the database."""
        stop("coordinator0")
        self.run("up")


def kill(release, reboot=True):
    release.last_position = release.position()
    for name in ("coordinator0", "host0"):
        stop(name, signal.SIGKILL)
    for name in ("coordinator0", "host0") if reboot else ("host0",):
        os.unlink(segment(name))
    os.truncate(WAL, ends_of_commits()[-1])  # As if the kill had come between two commits.


def ends_of_commits():
    data = WAL.read_bytes()
    return [at + FRAME for at in range(32, len(data) - FRAME + 1, FRAME) if any(data[at + 4 : at + 8])]


def cut_at_first_commit():
    os.truncate(WAL, ends_of_commits()[0])


def is_refused():
    return "log.sqlite-accepted" in gt("status", "--host", "coordinator0", ok=False, show=False).stdout


def log_files():
    return {path: pathlib.Path(path).read_bytes() for path in glob.glob(folder("coordinator0") + "/log.*")}


def find_refusal_fault():
    before = log_files()
    if gt("up", "--timeout", 20, ok=False).returncode == 0:
        return "`up` goes on from the older log"
    start("coordinator0")
    until(lambda: state("coordinator0") == "root" or is_refused(), 30, "the log is read")
    if state("coordinator0") == "root":
        return "the coordinator goes on from the older log"
    stop("coordinator0")
    return None if log_files() == before else "the refused log was changed"


def find_fault(release, damage):
    """The damaged log must be refused and left alone, with or without the position. The sound one must then open whole."""
    sound = WAL.read_bytes()
    if not CONTROL:
        damage()
        if fault := find_refusal_fault():
            return fault
    expect_position(release.last_position)
    if not CONTROL:
        if fault := find_refusal_fault():
            return "in spite of the expected position, " + fault
        WAL.write_bytes(sound)
    if gt("up", ok=False).returncode != 0 or len(listed()) != release.rules:
        return "the sound log does not open whole"
    return None
