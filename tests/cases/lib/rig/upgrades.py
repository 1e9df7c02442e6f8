"""The coordinators are upgraded while the old hosts read their last table, and then each host with its readers.
The last host waits for longer than fence_after_ms, through the death of a root, while most hosts answer."""
import os
import signal
import subprocess
import time

from rig.core import FILE, gt, until
from rig.fleet import expect
from rig.members import COORDINATORS, RULE, agent, joined, spawn, state, status, stop, write_cluster

HOSTS = ("host0", "host1", "host2")


def action(host, program="gracetree"):
    listing = gt("rules", "list", "--local", "--host", host, program=program, show=False).stdout
    return int(listing.split("action ")[1].split()[0])


def end(process):
    process.send_signal(signal.SIGTERM)
    process.wait()


def upgrade_in_turn(prefix):
    old = prefix + "/bin/gracetree"
    write_cluster(3, fence_program=["/bin/sh", "-c", f'echo "$1" >> {os.getcwd()}/powered-off', "-"], fence_after_ms=4000)
    agents = {name: spawn(name, old, "agent", "--cluster", FILE, "--name", name) for name in (*COORDINATORS, *HOSTS)}
    until(lambda: all(os.path.exists(f"state/{name}/agent.sock") for name in agents), 30, "the agents start")
    gt("up", program=old)  # It only waits for them.
    gt("rules", "insert", 10, RULE, "--action", 1, "--wait", program=old)

    for name in COORDINATORS:
        end(agents[name])
    for name in COORDINATORS:
        agents[name] = agent(name)
    until(lambda: all(state(name) in ("root", "standby") for name in COORDINATORS), 60, "the new coordinators serve")
    expect(all(action(host, old) == 1 for host in HOSTS), "a host lost its table")

    for host in HOSTS[:2]:
        end(agents[host])
        agents[host] = agent(host)
        joined(host, seconds=60)
    gt("rules", "replace", 10, "--action", 2, "--host", "host0")
    stop(agents[status("host0")["root"]["name"]])
    until(lambda: status("host0").get("root"), 30, "another root")
    time.sleep(3)
    waited = gt("rules", "replace", 10, "--action", 3, "--wait", "--timeout", 5, "--host", "host0", ok=False)
    expect(not os.path.exists("powered-off"), "a host that was waiting for its turn was powered off")
    expect(waited.returncode != 0, "a change came into force without the host that was waiting")
    answer = subprocess.check_output([old, "rules", "lookup", "10.1.2.3 192.0.2.1 5000 80 6", "--host", "host2"], text=True)
    expect(answer.split()[0] == "10" and action("host2", old) == 1, "the host that was waiting stopped answering")

    end(agents["host2"])
    agents["host2"] = agent("host2")
    gt("rules", "replace", 10, "--action", 4, "--wait", "--timeout", 60, "--host", "host0")
    expect(all(action(host) == 4 for host in HOSTS), "the hosts disagree")
    stop(agents["host2"])
    return until(lambda: os.path.exists("powered-off"), 30), "the program is run only for a host that has had its turn"
