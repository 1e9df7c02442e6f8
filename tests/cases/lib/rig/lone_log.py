"""Damage to the only coordinator's log."""
import glob
import os
import re
import signal
import struct

from rig.core import folder, gt, need, until
from rig.system import listed, rule, segment, stop

LOG = folder("coordinator0") + "/log"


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
    gt("settings", "set", "checkpoint_bytes", 1 << 20)
    stop("coordinator0")


def stop_with_old_batches(singly=0):
    """Leaves a coordinator with a whole replica, and a host that has lost its own. Returns the table."""
    make_old_batches(singly)
    written = listed()
    until(lambda: listed("--local", "--host", "coordinator0", ok=False) == written, 30, "coordinator0 has the table")
    stop("host0")
    stop("coordinator0")
    os.unlink(segment("host0"))
    return written


def lose_power_after_inserts(before_the_loss=lambda: None):
    """Returns the table."""
    gt("up", "--heap", "64MiB")
    for n in range(1, 11):
        gt("rules", "insert", n, rule(n), "--wait", show=False)
    written = listed()
    before_the_loss()
    for name in ("coordinator0", "host0"):
        stop(name, signal.SIGKILL)
        os.unlink(segment(name))
    return written


def segments():
    return sorted(glob.glob(LOG + "/*.segment"))


def commits():
    """Yields the number of the last batch, the head, the ledger and the batch of each, from a log that was never trimmed."""
    has_earlier_piece, has_later_piece, body = 1 << 31, 1 << 30, b""
    for path in segments():
        data = open(path, "rb").read()
        data, at = b"".join(data[at : at + 496] for at in range(0, len(data) // 2, 512)), 0
        while any(data[at : at + 20]):
            (word,) = struct.unpack_from("<I", data, at + 16)
            end = at + 20 + word % has_later_piece
            body, at = (body if word & has_earlier_piece else b"") + data[at + 20 : end], end
            if not word & has_later_piece:
                yield parts_of(body)


def parts_of(body):
    parts, at = [struct.unpack_from("<Q", body, 8)[0]], 24
    for _ in range(3):
        (size,) = struct.unpack_from("<I", body, at)
        parts.append(body[at + 4 : at + 4 + size])
        at += 4 + size
    return parts


def places_of_rule(paths):
    """Each file and offset with the source of one rule near 1500, which no sector's end splits."""
    for number in range(1500, 1510):
        prefix = bytes([10, number >> 8, number & 255])
        sought = re.compile(re.escape(prefix + bytes([0, 80])))
        if places := [(path, found.start()) for path in paths for found in sought.finditer(open(path, "rb").read())]:
            return places
    need(False, "the log has the rule")


def flip_bit_of_rule(paths):
    for path, at in places_of_rule(paths):
        with open(path, "r+b") as log:
            os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, at + 1)[0] ^ 64]), at + 1)


def zero_both_copies_of_rule():
    for path, at in places_of_rule(segments()):
        zero(path, at - at % 4096)


def zero(path, at):
    with open(path, "r+b") as log:
        log.seek(at)
        log.write(bytes(4096))


def has_met_damage():
    with open(folder("coordinator0") + "/agent.log") as log:
        return "the stored log is damaged" in log.read()
