"""A cluster whose cap is smaller than the largest rule."""
import subprocess
import sys

from rig.core import LIB, build, gt


def replace_behind_oversize_edit(when):
    client = build(f"{LIB}/oversize_edit.cpp")
    gt("up")
    gt("settings", "set", "retired_limit_bytes", 1_000_000)
    sys.exit(subprocess.call([client, when]))
