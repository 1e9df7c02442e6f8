"""What the scripts here ask of the cluster in the present folder. Their first argument is the build."""
import re
import subprocess
import sys
from pathlib import Path

PROGRAM = Path(sys.argv[1]).resolve() / "gracetree"


def gt(*words: object, exits: int = 0) -> str:
    done = subprocess.run([str(PROGRAM), *map(str, words)], text=True, capture_output=True)
    if done.returncode != exits:
        sys.exit(f"{words}: {done.stderr}")
    return done.stdout


def megabytes_of(host: str) -> tuple[float, float]:
    """What the host's domain and its agent take, and the most that it has fetched of a checkpoint."""
    agent = next(each for each in Path("/proc").glob("[0-9]*") if is_agent(each, host))
    domain = max((file.stat() for file in Path("/dev/shm").glob(f"gracetree.{host}-*")), key=lambda file: file.st_ctime).st_blocks * 512
    private = int(re.findall(r"RssAnon:\s+(\d+)", (agent / "status").read_text())[0]) << 10
    log = (agent / "fd/2").read_text()
    return round((domain + private) / 1e6, 1), round(max(map(int, re.findall(r"fetched (\d+) of", log)), default=0) / 1e6, 1)


def is_agent(process: Path, host: str) -> bool:
    try:
        words = (process / "cmdline").read_text().split("\0")
    except OSError:
        return False
    return "agent" in words and host in words and any(str(Path.cwd()) in word for word in words)
