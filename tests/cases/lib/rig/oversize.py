"""A cluster whose cap is smaller than the largest rule."""
import subprocess
import sys

from rig.core import LIB, build, gt
from rig.system import set_key


def replace_behind_oversize_edit(when):
    client = build(f"{LIB}/oversize_edit.cpp")
    gt("up")
    gt("down")
    set_key("retired_limit_bytes", 1_000_000)
    gt("up")
    sys.exit(subprocess.call([client, when]))
