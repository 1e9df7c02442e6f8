"""Damage to the only coordinator's log.sqlite."""
import os
import re
import shutil
import signal
import sqlite3

from rig.core import CONTROL, folder, gt, need, until
from rig.system import listed, rule, segment, set_key, start, state, stop

LOG = folder("coordinator0") + "/log.sqlite"


def apply_to_all(verb, action):
    edits = "".join(f"{verb} {n} {rule(n)} action {action}\n" for n in range(1, 20001))
    return gt("rules", "apply", "-", stdin=edits, ok=False, show=False).returncode == 0


def make_old_batches(singly=0):
    gt("up", "--heap", "64MiB")
    for n in range(1, singly + 1):
        gt("rules", "insert", n, rule(n), show=False)
    gt("rules", "apply", "-", stdin="".join(f"insert {n} {rule(n)} action {n}\n" for n in range(singly + 1, 20001)), show=False)
    gt("down")  # The next root stores its ledger, so no later one replays the batch.
    gt("up")
    gt("rules", "replace", 1, "--action", 2, "--wait")


def stop_before_a_trim():
    """Leaves the host running. A few changes of every rule then make the next coordinator erase the old batches."""
    make_old_batches()
    stop("coordinator0")
    set_key("checkpoint_bytes", 1 << 20)


def stop_with_old_batches(singly=0):
    """Leaves a coordinator with a whole replica, and a host that has lost its own. Returns the table."""
    make_old_batches(singly)
    written = listed()
    until(lambda: listed("--local", "--host", "coordinator0", ok=False) == written, 30, "coordinator0 has the table")
    stop("host0")
    stop("coordinator0")
    os.unlink(segment("host0"))
    return written


def lose_power_after_inserts():
    """Leaves the latest batches in SQLite's write-ahead log alone. Returns the table."""
    gt("up", "--heap", "64MiB")
    for n in range(1, 11):
        gt("rules", "insert", n, rule(n), "--wait", show=False)
    written = listed()
    for name in ("coordinator0", "host0"):
        stop(name, signal.SIGKILL)
        os.unlink(segment(name))
    need(os.path.getsize(LOG + "-wal") > 4096, "SQLite's write-ahead log has the latest batches")
    return written


def flip_bit_of_rule():
    """In the source of rule 1500, wherever the file has it: free pages may hold copies."""
    prefix = bytes([10, 1500 >> 8, 1500 & 255])
    with open(LOG, "r+b") as log:
        data = log.read()
        for each in (prefix, prefix[::-1]):
            data = data.replace(each, bytes([each[0], each[1] ^ 64, each[2]]))
        log.seek(0)
        log.write(data)


def zero(path, at):
    with open(path, "r+b") as log:
        log.seek(at)
        log.write(bytes(4096))


def unreadable(path, keys):
    store, bad = sqlite3.connect(path), []
    store.execute("select count(*) from sqlite_master").fetchall()
    for key in keys:
        try:
            store.execute("select value from store where key = ?", (key,)).fetchall()
        except sqlite3.DatabaseError:
            bad.append(key)
    store.close()
    return bad


def sector_of_old_batches():
    """Tries each page's first sector on a copy, for one whose loss spares the head, the ledger and the newer batches."""
    store = sqlite3.connect(LOG)
    rows = store.execute("select key, length(value) from store order by key").fetchall()
    store.close()  # Empties the write-ahead log into the file.
    keys = [key for key, _ in rows]
    batches = [row for row in rows if row[0] != b"ledger" and b"head" not in row[0]]
    old = {key for key, _ in batches[: max(i for i, row in enumerate(batches) if row[1] > 1000)]}
    for at in range(3 * 16384, os.path.getsize(LOG), 16384):
        shutil.copy(LOG, "trial.sqlite")
        zero("trial.sqlite", at)
        if (bad := unreadable("trial.sqlite", keys)) and set(bad) <= old:
            return at
    need(False, "a page holds only old batches")


def has_met_damage():
    with open(folder("coordinator0") + "/agent.log") as log:
        return "the stored log is damaged" in log.read()


def rejoins_after_index_damage(damage):
    """Calls `damage` with the places of a sector of the index that has only old batches' entries, and of one key in it."""
    written = stop_with_old_batches(singly=500)
    with open(LOG, "rb") as log:
        data = log.read()
    page = next(at for at in range(16384, len(data), 16384) if data[at] == 10 and b"log/%020d" % 1 in data[at : at + 16384])
    at = page + 2 * 4096
    sector = data[at : at + 4096]
    keys = list(re.finditer(rb"log/\d{20}", sector))
    need(len(keys) > 5 and b"head" not in sector and b"ledger" not in sector, "the sector has only batches")
    if not CONTROL:
        damage(at, at + keys[5].start())
    start("coordinator0")
    start("host0")
    if not until(lambda: state("host0") == "joined", 20):
        return False, f"host0 has not joined: it is {state('host0')}"
    return listed() == written, "host0 has joined"
