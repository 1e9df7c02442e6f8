"""Looks into the coordinators' archives, which hold the batches that have left etcd."""
import contextlib
import shutil
import sqlite3
import struct
import tempfile
import time

from rig.core import folder, until


def archived_through(name):
    """The last batch in a coordinator's archive, or 0. The agent locks the database, so this reads a copy, which may be torn."""
    with tempfile.TemporaryDirectory() as copy, contextlib.suppress(OSError, sqlite3.Error):
        for file in ("log.sqlite", "log.sqlite-wal"):
            shutil.copy(f"{folder(name)}/archive/{file}", copy)
        with contextlib.closing(sqlite3.connect(f"{copy}/log.sqlite")) as database:
            for (span,) in database.execute("SELECT value FROM store WHERE key = ?", [b"head"]):
                return struct.unpack("<3Q", span)[1]
    return 0


def await_level_archives():
    """Waits until each of three disks holds the whole of a quiet log. A change is confirmed once two do, and a third disk
    that lags may lack batches which have left etcd. No root can start from such a disk alone."""
    def ends():
        return {archived_through(f"coordinator{index}") for index in range(3)}

    def level():
        before = ends()
        time.sleep(0.5)  # An archive follows the log five times a second.
        return len(before | ends()) == 1 and before != {0}

    until(level, 30, "the archives hold the same batches")
