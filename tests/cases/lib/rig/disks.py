"""A cluster made by `gracetree up`, whose agents the script can then start and stop one by one."""
import glob
import json
import os
import re
import shutil
import signal
import subprocess

from rig.core import FILE, folder, need, rule_lines, until

HOME = os.path.dirname(FILE)
COORDINATORS = ["coordinator0", "coordinator1", "coordinator2"]
agents = {}


def sh(*command, limit=60, **more):
    try:
        done = subprocess.run(
            list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, timeout=limit, **more
        )
        return done.returncode, done.stdout if done.returncode == 0 else (done.stdout + done.stderr).strip()
    except subprocess.TimeoutExpired:
        return 124, "timed out"


def attempt(*arguments, **more):
    return sh("gracetree", *arguments, **more)


def must(*arguments, **more):
    code, out = attempt(*arguments, **more)
    need(code == 0, f"gracetree {' '.join(map(str, arguments))}: {out}")
    return out


def create(hosts=0, **keys):
    """Leaves a cluster file and no data. With no hosts it is the default system, of one coordinator."""
    must("up", "--tls", *(["--hosts", hosts] if hosts else []))
    must("down", "--drop-replicas")
    shutil.rmtree(HOME + "/state")
    shutil.rmtree(HOME + "/tls")
    must("init", HOME)
    text = open(FILE).read()
    for key, value in keys.items():
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
    open(FILE, "w").write(text)


def start(*names, under=()):
    for name in names:
        agents[name] = subprocess.Popen(
            [*under, "gracetree", "agent", "--name", name],
            stdout=open(f"{HOME}/{name}.log", "a"),
            stderr=subprocess.STDOUT,
        )


def stop(*names, how=signal.SIGTERM):
    ending = [agents.pop(name) for name in names if name in agents]
    for process in ending:
        process.send_signal(how)
    for process in ending:
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def kill(*names):
    stop(*names, how=signal.SIGKILL)


def lose_memory(*names):
    """As a reboot does."""
    for name in names:
        for segment in glob.glob(f"/dev/shm/gracetree.{name}-*"):
            os.unlink(segment)


def node(name):
    try:
        out = subprocess.run(
            ["gracetree", "status", "--json", "--host", name], capture_output=True, text=True, timeout=15
        )
        return json.loads(out.stdout)["cluster"]["local"]
    except Exception:
        return {"state": "down", "detail": ""}


def eventually(seconds, succeeds, pause=0.1):
    return bool(until(succeeds, seconds, step=pause))


def ready(*names, limit=30):
    return eventually(limit, lambda: all(node(name)["state"] in ("joined", "root", "standby") for name in names))


def generate(path, count, seed):
    with open(path, "w") as out:
        need(
            subprocess.run(
                ["gracetree", "rules", "generate", "--count", str(count), "--seed", str(seed), "--actions"], stdout=out
            ).returncode
            == 0,
            "generate",
        )
    return path


def insert(number, *more):
    match = f"@10.{number >> 16 & 255}.{number >> 8 & 255}.{number & 255}/32 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00"
    return attempt("rules", "insert", number, match, *more)


def rules(*more):
    """The table's lines, or None."""
    code, out = attempt("rules", "list", *more)
    return rule_lines(out) if code == 0 else None


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)
        file.seek(offset)
        file.write(bytes([byte[0] ^ 1]))


def log(name, lines=8):
    path = f"{HOME}/{name}.log"
    path = path if os.path.exists(path) else folder(name) + "/agent.log"
    return "".join(open(path).readlines()[-lines:])
