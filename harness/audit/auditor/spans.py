"""Arithmetic on stretches of time."""
import math
from bisect import bisect_left, bisect_right
from itertools import accumulate

NEVER = math.inf


class Spans:
    """A union of (begin, end) pairs."""

    def __init__(self, pairs):
        self.pairs = []
        for begin, end in sorted(pairs):
            if self.pairs and begin <= self.pairs[-1][1]:
                self.pairs[-1] = (self.pairs[-1][0], max(end, self.pairs[-1][1]))
            else:
                self.pairs.append((begin, end))
        self._ends = [end for _, end in self.pairs]

    def gaps(self, begin=-NEVER, end=NEVER):
        """The parts of begin..end that are outside the union."""
        for start, stop in self.pairs[bisect_right(self._ends, begin):]:
            if start >= end:
                break
            if start > begin:
                yield begin, start
            begin = stop
        if begin < end:
            yield begin, end

    def longest_gap(self, begin, end):
        return max((stop - start for start, stop in self.gaps(begin, end)), default=0)

    def total_gap(self, begin, end):
        return sum(stop - start for start, stop in self.gaps(begin, end))

    def touches(self, begin, end):
        index = bisect_left(self._ends, begin)
        return index < len(self.pairs) and self.pairs[index][0] <= end


class LastToEnd:
    """Finds, among the events whose key is below a bound, the one that ends last."""

    def __init__(self, events, key):
        ordered = sorted(events, key=key)
        self._keys = [key(event) for event in ordered]
        self._best = list(accumulate(ordered, lambda best, event: event if event.end > best.end else best))

    def below(self, bound):
        index = bisect_left(self._keys, bound)
        return self._best[index - 1] if index else None
