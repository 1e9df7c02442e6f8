"""What happens in the day. Each event mends what it broke, and returns a remark for the report."""
import os
import signal
import subprocess
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from day_cluster import BURST_RULES, PATIENCE_S, Cluster, Failure, depth, index_of, run
from day_profile import profile

MOST_RESTARTS = 6
LARGEST_RACK = 40


class Impossible(Exception):
    """This cluster has no member of the kind that the event needs."""


def choose(cluster: Cluster, kind: str) -> str:
    return choose_among(cluster.parents(), list(cluster.writers), kind)


def choose_among(parents: dict[str, str | None], writers: list[str], kind: str) -> str:
    """A host of that kind which does not write. Of relays, the one with the most writers and hosts below it."""
    def below(host: str) -> list[str]:
        return [each for child in parents if parents[child] == host for each in (child, *below(child))]

    def kind_of(host: str) -> str:
        return "leaf" if not below(host) else "relay" if parents[host] else "top"

    hosts = [host for host in parents if kind_of(host) == kind and host not in writers]
    if not hosts:
        raise Impossible
    return max(hosts, key=lambda host: (len(set(below(host)) & set(writers)), len(below(host))))


def last(cluster: Cluster) -> None:
    time.sleep(cluster.options.fault_s)


def calm(cluster: Cluster) -> str:
    time.sleep(cluster.options.calm_s)
    return ""


def pause(kind: str, cluster: Cluster) -> str:
    host = choose(cluster, kind)
    with cluster.faulty(host):
        for number in signal.SIGSTOP, signal.SIGCONT:
            cluster.signal(host, number)
            cluster.readers[host].send_signal(number)
            if number == signal.SIGSTOP:
                last(cluster)
    return ""


def cut(kind: str, cluster: Cluster) -> str:
    host = choose(cluster, kind)
    with cluster.faulty(host), cluster.cut_off(host):
        last(cluster)
    return ""


def pause_two(cluster: Cluster) -> str:
    parents, writers = cluster.parents(), list(cluster.writers)
    hosts = [host for host in parents if host not in parents.values() and host not in writers][-2:]
    if len(hosts) < 2:
        raise Impossible
    with cluster.faulty(*hosts):
        for number in signal.SIGSTOP, signal.SIGCONT:
            for host in hosts:
                cluster.signal(host, number)
            if number == signal.SIGSTOP:
                last(cluster)
    return ""


def rack_among(parents: dict[str, str | None], writers: list[str]) -> list[str]:
    """The worst fifth of the hosts, up to a full rack: those at the top of the tree, which are each other's backups."""
    if len(parents) < 15:
        raise Impossible
    from_the_top = sorted((host for host in parents if host not in writers), key=lambda host: depth(parents, host))
    return from_the_top[:min(len(parents) // 5, LARGEST_RACK)]


def cut_rack(cluster: Cluster) -> str:
    hosts = rack_among(cluster.parents(), list(cluster.writers))
    with cluster.faulty(*hosts), cluster.cut_off(*hosts):
        last(cluster)
    return ""


def stall_reader(cluster: Cluster) -> str:
    host = choose(cluster, "leaf")
    with cluster.faulty(host):
        cluster.readers[host].send_signal(signal.SIGUSR1)
        last(cluster)
        cluster.readers[host].send_signal(signal.SIGUSR2)
    return ""


def restart(cluster: Cluster, name: str) -> None:
    cluster.agents[name].terminate()
    if cluster.agents[name].wait(PATIENCE_S) != 0:
        raise Failure(f"{name} did not stop cleanly")
    cluster.start(name)
    cluster.await_ready(name)


def restart_coordinators(cluster: Cluster) -> str:
    root = cluster.root()
    for name in sorted(cluster.coordinators, key=lambda each: each != root):
        restart(cluster, name)
        time.sleep(0.5)
    return ""


def hosts_to_restart(parents: dict[str, str | None]) -> list[str]:
    """In a large cluster, only some of each level."""
    def place_in_level(host: str) -> int:
        return [each for each in parents if depth(parents, each) == depth(parents, host)].index(host)

    return sorted(parents, key=place_in_level)[:MOST_RESTARTS]


def restart_hosts(cluster: Cluster) -> str:
    for host in hosts_to_restart(cluster.parents()):
        with cluster.faulty(host):
            restart(cluster, host)
        time.sleep(0.3)
    return ""


def kill(cluster: Cluster, *names: str) -> str:
    for name in names:
        cluster.signal(name, signal.SIGKILL)
    last(cluster)
    for name in names:
        cluster.agents[name].wait()
        cluster.start(name)
    cluster.await_ready(*names)
    return ""


def kill_standby(cluster: Cluster) -> str:
    root = cluster.root()
    return kill(cluster, next(name for name in cluster.coordinators if name != root))


def kill_roots_etcd(cluster: Cluster) -> str:
    for pid in cluster.processes(cluster.root()):
        if Path(f"/proc/{pid}/comm").read_text() == "etcd\n":
            os.kill(pid, signal.SIGKILL)
    last(cluster)
    return ""


def kill_root_and_host(cluster: Cluster) -> str:
    root, host = cluster.root(), choose(cluster, "top")
    with cluster.faulty(host):
        return kill(cluster, root, host)


def pause_root(cluster: Cluster) -> str:
    root = cluster.root()
    cluster.signal(root, signal.SIGSTOP)
    last(cluster)
    cluster.signal(root, signal.SIGCONT)
    return ""


def cut_root(cluster: Cluster) -> str:
    with cluster.cut_off(cluster.root()):
        last(cluster)
    return ""


def slow_root_disk(cluster: Cluster) -> str:
    """strace delays each flush of the root's agent and etcd. It slows their other system calls a little, too."""
    root, began = cluster.root(), time.monotonic()
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "flushes", "-e", "trace=fsync,fdatasync", "-e",
                               f"inject=fsync,fdatasync:delay_exit={cluster.options.flush_ms * 1000}",
                               *(f"--attach={pid}" for pid in cluster.processes(root))])
    moved = "stayed"
    while time.monotonic() < began + 2 * cluster.options.fault_s:
        if cluster.root() != root and moved == "stayed":
            moved = f"moved in {time.monotonic() - began:.1f} s"
        time.sleep(0.1)
    tracer.terminate()
    tracer.wait()
    if "DELAYED" not in Path("flushes").read_text():
        raise Failure("strace delayed no flush")
    return moved


def burst(cluster: Cluster) -> str:
    began = time.monotonic()
    applied = run(*cluster.client, "burst", *cluster.shape, index_of(cluster.observer()), cluster.options.burst,
                  min(BURST_RULES, cluster.options.load))
    return f"{applied.strip()} in {time.monotonic() - began:.2f} s"


def load(cluster: Cluster) -> str:
    began = time.monotonic()
    run("gracetree", "rules", "load", "bulk", "--table", "bulk", "--host", cluster.observer(), "--wait", "--timeout", PATIENCE_S)
    return f"took {time.monotonic() - began:.2f} s"


EVENTS: dict[str, Callable[[Cluster], str]] = {
    "calm": calm,
    **{f"{verb.__name__}-{kind}": partial(verb, kind) for verb in (pause, cut) for kind in ("leaf", "relay", "top")},
    "pause-two": pause_two,
    "cut-rack": cut_rack,
    "stall-reader": stall_reader,
    "restart-coords": restart_coordinators,
    "restart-hosts": restart_hosts,
    "kill-standby": kill_standby,
    "kill-root": lambda cluster: kill(cluster, cluster.root()),
    "kill-root-etcd": kill_roots_etcd,
    "kill-root+host": kill_root_and_host,
    "pause-root": pause_root,
    "cut-root": cut_root,
    "slow-root-disk": slow_root_disk,
    "burst": burst,
    "load": load,
    "profile": profile,
}
