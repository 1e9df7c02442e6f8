"""The only coordinator's log as releases up to 0.5.0 kept it, and damage to that."""
import os
import re
import shutil
import sqlite3
from pathlib import Path

from rig import lone_log
from rig.core import CONTROL, folder, gt, need, until
from rig.system import listed, start, state, status

LOG = folder("coordinator0") + "/log.sqlite"


def expect_position(position=0):
    """The operator's word, without which no such log is converted. Zero refuses nothing."""
    Path(LOG + "-accepted").write_text(f"{position}\n")


def convert_back(as_if_killed=False):
    """Replaces a stopped coordinator's log. A killed one leaves its commits in SQLite's write-ahead log alone."""
    store = sqlite3.connect("made.sqlite")
    store.executescript(
        "pragma page_size = 16384; pragma journal_mode = wal; pragma synchronous = off; pragma wal_autocheckpoint = 128;"
        "create table store (key BLOB PRIMARY KEY, value BLOB NOT NULL); pragma wal_checkpoint(truncate)"
    )
    for number, head, ledger, batch in lone_log.commits():
        rows = [(b"ledger", ledger), (b"log/%020d" % number, batch), (b"head", head)]
        store.executemany("replace into store values (?, ?)", [row for row in rows if row[1]])
        store.commit()
    if as_if_killed:
        shutil.copy("made.sqlite-wal", LOG + "-wal")
    else:
        store.execute("pragma wal_checkpoint(truncate)").fetchall()
    shutil.copy("made.sqlite", LOG)
    store.close()
    os.unlink("made.sqlite")
    os.unlink(folder("coordinator0") + "/has-log")
    shutil.rmtree(lone_log.LOG)
    expect_position()


def lose_power_as_old_release():
    """Returns the table. The operator has noted the log's position."""
    seen = []
    written = lone_log.lose_power_after_inserts(lambda: seen.append(status()["cluster"]["root"]["accepted"]))
    convert_back(as_if_killed=True)
    expect_position(seen[0])
    return written


def in_both_formats(case):
    """Runs `case(is_old)` on two clusters in turn."""
    right, seen = case(False)
    if not right:
        return right, seen
    gt("down", "--erase")
    right, seen_with_old = case(True)
    return right, f"{seen}; from SQLite, {seen_with_old}"


def zero_old_batches(is_old):
    if is_old:
        convert_back()
    if not CONTROL:
        lone_log.zero(LOG, sector_of_old_batches()) if is_old else lone_log.zero_both_copies_of_rule()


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
        lone_log.zero("trial.sqlite", at)
        if (bad := unreadable("trial.sqlite", keys)) and set(bad) <= old:
            return at
    need(False, "a page holds only old batches")


def rejoins_after_index_damage(damage):
    """Calls `damage` with the places of a sector of the index that has only old batches' entries, and of one key in it."""
    written = lone_log.stop_with_old_batches(singly=500)
    convert_back()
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
