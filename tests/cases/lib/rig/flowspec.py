"""A GoBGP daemon, and the example that keeps the table `flowspec` equal to its routes."""
import os
import re
import subprocess

from rig.core import gt, until
from rig.system import listed

API = f"unix://{os.getcwd()}/bgp.sock"


def gobgp(words):
    return subprocess.run(["gobgp", "--target", API, *words.split()], capture_output=True, text=True)


def announce(route, family="ipv4"):
    gobgp(f"global rib -a {family}-flowspec add match {route}").check_returncode()


def start_system(heap="1GiB"):
    gt("up", "--heap", heap, show=False)
    gt("certificates", "client", "bgp", "--write", "flowspec", "--out", "bgp")
    subprocess.Popen(["gracetree", "serve", "--listen", "127.0.0.1:7500"], stdout=subprocess.DEVNULL)
    subprocess.Popen(["gobgpd", "--api-hosts", API, "--pprof-disable"], stdout=subprocess.DEVNULL)
    speak = "global as 65000 router-id 192.0.2.1 listen-port 1790 listen-addresses 127.0.0.1"
    until(lambda: gobgp(speak).returncode == 0, 60, "gobgpd starts")


def start_example(*options):
    """What it says goes to the file `complaints`."""
    share = os.environ["PREFIX"] + "/share"
    command = ["/usr/bin/python3", share + "/doc/gracetree/examples/flowspec_rules.py", "--server", "127.0.0.1:7500",
               "--credentials", "bgp", "--gobgp", f"gobgp --target {API}", *options]
    with open("complaints", "w") as complaints:
        return subprocess.Popen(command, stderr=complaints, env=os.environ | {"PYTHONPATH": share + "/gracetree/python"})


def rules():
    return listed("--table", "flowspec")


def action_of(packet):
    found = re.search(r"action (\d+)", gt("rules", "lookup", packet, "-v", "--table", "flowspec", show=False).stdout)
    return found and int(found[1])
