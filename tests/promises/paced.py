"""Slows the busiest clients of the other modules, so that all of them fit on four cores."""
import random
import time

from history import placement, rollouts, sets


def paced(play):
    return lambda host: (play(host), time.sleep(random.random() * 0.5))


ROLES = {name: paced(play) for module in (placement, rollouts, sets) for name, play in module.ROLES.items()}
