"""What the audit and the cases do to processes and disks. Nothing here knows the product."""
import contextlib
import fcntl
import os
import shlex
import struct
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import TypeVar

Result = TypeVar("Result")
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


def poll(condition: Callable[[], Result], seconds: float, step: float) -> Result:
    """Returns the condition's first true result, or its last one when the time is up."""
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(step)
    return result


def children(pid: int) -> list[int]:
    found: list[int] = []
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += map(int, listing.read_text().split())
    return found


def family(pid: int) -> list[int]:
    """A process and its descendants, such as a coordinator's etcd."""
    return [pid, *(member for child in children(pid) for member in family(child))]


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def disguised(files: Mapping[str, object], *options: str) -> list[str]:
    """A wrapper that shows a program stand-ins for the system's files. The options are those of unshare(1)."""
    mounts = [shlex.join(["mount", "--bind", str(stand_in), path]) for path, stand_in in files.items()]
    return ["unshare", *options, "--mount", "sh", "-ec", "; ".join([*mounts, 'exec "$@"']), "sh"]


def cut_power(folder: str | Path) -> None:
    """Lets nothing more reach the ext4 volume that is mounted there, so that its unflushed writes are lost."""
    if not os.path.ismount(folder):
        raise ValueError(f"{folder} is no volume of its own")
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
