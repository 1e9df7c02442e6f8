"""What the runner tells every play."""
import os
import time
from functools import partial

SEED = int(os.environ.get("SEED", 1))
SECONDS = float(os.environ.get("HISTORY_SECONDS", 60))

# The clients of a recorded run import the plays' modules too.
os.environ["PYTHONPATH"] += os.pathsep + os.path.dirname(os.path.abspath(__file__))


def drawn(run, make, kinds, seconds, first=()):
    """Yields faults for so long. The ones that a play is for come `first`, so that a slow run has them too. FAULTS overrides `kinds`."""
    end, kinds = time.monotonic() + seconds, os.environ.get("FAULTS", "").split() or kinds
    for kind in first:
        yield partial(make, kind)
    while time.monotonic() < end:
        yield partial(make, run.dice.choice(kinds))
