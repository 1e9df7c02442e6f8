"""A cluster made by `gracetree up` or `init`, driven as its operator would."""
import fcntl
import glob
import json
import os
import re
import signal
import struct
import subprocess
import time

from rig.core import FILE, folder, gt, rule_lines, until

RULE = "@10.%d.%d.0/24 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF"
FLOCK = struct.Struct("hhqqi0q")


def rule(n):
    return RULE % (n >> 8 & 255, n & 255)


def listed(*words, **options):
    return rule_lines(gt("rules", "list", *words, show=False, **options).stdout)


def status(*words):
    return json.loads(gt("status", "--json", "--cluster", FILE, *words, ok=False, show=False).stdout)


def domain(name):
    return re.search(r'name = "%s"\n(?:.+\n)*?domain = "(.*)"' % name, open(FILE).read()).group(1)


def segment(name):
    found = glob.glob("/dev/shm/*" + domain(name) + "*")
    return found[0] if found else None


def edit(pattern, text, file=None, count=0):
    before = open(file or FILE).read()
    after, made = re.subn(pattern, text, before, count=count, flags=re.M)
    if not made:
        raise RuntimeError("no %s in the cluster file" % pattern)
    open(file or FILE, "w").write(after)


def set_key(key, value, file=None):
    text = re.sub(r"^%s = .*\n" % key, "", open(file or FILE).read(), count=1, flags=re.M)
    open(file or FILE, "w").write("%s = %s\n" % (key, value) + text)


def pid_of(name):
    """The process that holds the lock of a member's folder. /proc/locks would skip it whenever earlier entries go."""
    try:
        with open(os.path.join(folder(name), "lock")) as lock:
            kind, *_, pid = FLOCK.unpack(fcntl.fcntl(lock, fcntl.F_GETLK, FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)))
    except FileNotFoundError:
        return None
    return None if kind == fcntl.F_UNLCK else pid


def stop(name, how=signal.SIGTERM):
    if pid := pid_of(name):
        os.kill(pid, how)
        until(lambda: not pid_of(name), 20, name + " stops")
        time.sleep(0.2)


def start(name, file=None, program="gracetree"):
    os.makedirs(folder(name), mode=0o700, exist_ok=True)
    log = open(os.path.join(folder(name), "agent.log"), "a")
    return subprocess.Popen([program, "agent", "--cluster", file or FILE, "--name", name], stdout=log, stderr=log)


def state(name):
    cluster = status("--host", name)["cluster"]
    return cluster and cluster["local"]["state"]


def wait_state(name, *states, seconds=40):
    until(lambda: state(name) in states, seconds, "%s is %s" % (name, " or ".join(states)))


def tail(name, lines=8):
    for line in open(os.path.join(folder(name), "agent.log")).read().splitlines()[-lines:]:
        print("    " + line[:260])


def hold(program, name):
    """Starts holder.cpp's reader on a domain, and returns once it is in its section."""
    reader = subprocess.Popen([program, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not reader.stdout.readline().startswith("holding"):
        raise RuntimeError("the reader did not start")
    return reader
