"""Puts each machine's times on the witness's clock, within a bound that follows from round trips alone.

The witness reads its clock after a probe has left and before the answer is back, however slow either way is. The only
assumption is that two clocks' rates differ by at most DRIFT, and probes that contradict it leave no bound.
"""
import contextlib
import math
import socket
import struct
import threading
import time

from .spans import NEVER

STEP = 1_000_000_000  # nanoseconds between the points at which the offset is bounded
DRIFT = 500e-6  # the most that Linux will correct, and several times a quartz clock's error
PROBE_PERIOD = 0.1  # seconds
STAMP = struct.Struct("<q")
PROBE = struct.Struct("<3q")  # sent, the witness's time, answered


def answer_probes(address):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.bind(address)
        while True:
            sent, peer = link.recvfrom(STAMP.size)
            with contextlib.suppress(OSError):
                link.sendto(sent + STAMP.pack(time.time_ns()), peer)


class Prober:
    """Asks the witness the time for as long as this process runs, and appends each round trip to a file."""

    def __init__(self, witness, path):
        self._file = open(path, "ab", buffering=0)
        self._link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._link.connect(witness)
        self._offset = -NEVER
        for job in (self._ask, self._listen):
            threading.Thread(target=job, daemon=True).start()

    def _ask(self):
        while True:
            with contextlib.suppress(OSError):
                self._link.send(STAMP.pack(time.monotonic_ns()))
            time.sleep(PROBE_PERIOD)

    def _listen(self):
        while True:
            with contextlib.suppress(OSError):
                (sent,), (there,) = STAMP.iter_unpack(self._link.recv(2 * STAMP.size))
                answered = time.monotonic_ns()
                self._file.write(PROBE.pack(sent, there, answered))
                self._offset = there - answered

    def sleep_until(self, unix_time):
        """Returns whether that time was still to come."""
        slept = False
        while (left := unix_time - (time.monotonic_ns() + self._offset) / 1e9) > 0:
            time.sleep(min(left, PROBE_PERIOD))
            slept = True
        return slept


def read_probes(path):
    data = path.read_bytes()
    return list(PROBE.iter_unpack(data[:len(data) - len(data) % PROBE.size]))


class SameClock:
    """For a record that was made on the witness's machine, or on one machine altogether."""
    error = 0

    def __call__(self, time_):
        return time_


class MeasuredClock:
    """Converts one machine's times, keeping their order. `error` bounds that of every time converted so far."""

    def __init__(self, probes):
        self._first = min((sent for sent, _, _ in probes), default=0)
        points = max((answered - self._first for _, _, answered in probes), default=0) // STEP + 2
        least, most = [-NEVER] * points, [NEVER] * points
        for sent, there, answered in probes:
            point, slack = self._nearest(sent)
            most[point] = min(most[point], there - sent + slack)
            point, slack = self._nearest(answered)
            least[point] = max(least[point], there - answered - slack)
        creep = math.ceil(DRIFT * STEP)
        for order in (range(points), range(points)[::-1]):
            for known, point in zip(order, order[1:]):
                least[point], most[point] = max(least[point], least[known] - creep), min(most[point], most[known] + creep)
        self._offsets = [(low + high) // 2 if probes else 0 for low, high in zip(least, most)]
        widths = [high - low for low, high in zip(least, most)]
        # Between two points the true offset may leave the straight line by half a step's drift.
        self.error = self._error_inside = max(widths) / 2 + creep / 2 if min(widths) >= 0 else NEVER

    def _nearest(self, time_):
        point = round((time_ - self._first) / STEP)
        return point, math.ceil(DRIFT * abs(time_ - self._first - point * STEP))

    def __call__(self, time_):
        point, past = divmod(time_ - self._first, STEP)
        if 0 <= point < len(self._offsets) - 1:
            return time_ + self._offsets[point] + (self._offsets[point + 1] - self._offsets[point]) * past // STEP
        edge = 0 if point < 0 else len(self._offsets) - 1
        self.error = max(self.error, self._error_inside + DRIFT * abs(time_ - self._first - edge * STEP))
        return time_ + self._offsets[edge]
