"""The operator's procedures, as events. Each runs the manual's own commands, and only if it is asked for by name."""
import json
import time
from collections.abc import Callable
from functools import partial

from day_cluster import PATIENCE_S, Cluster, Failure, run, until
from day_events import Impossible, kill, last, restart


def need_coordinators(cluster: Cluster, count: int) -> None:
    if len(cluster.coordinators) != count:
        raise Impossible


def add(cluster: Cluster, count: int) -> None:
    names = [cluster.plug_in_coordinator() for _ in range(count)]
    for name in names:
        run("gracetree", "coordinators", "add", name, "--address", cluster.addresses[name], "--out", name)
        cluster.files[name] = f"{name}/cluster.toml"
    for name in names:
        cluster.start(name)

    def all_vote() -> bool:
        listed = json.loads(run("gracetree", "coordinators", "list", "--json", "--host", cluster.observer()))
        return len(listed) == len(cluster.coordinators) and all(each["votes"] and each["state"] in ("root", "standby") for each in listed)

    until("the newcomers vote", all_vote)


def remove(cluster: Cluster, names: list[str]) -> None:
    run("gracetree", "coordinators", "remove", *names)
    for name in names:
        cluster.agents.pop(name).wait(PATIENCE_S)
        cluster.coordinators.remove(name)


def root_and_another(cluster: Cluster) -> list[str]:
    """The worst two of five to lose."""
    need_coordinators(cluster, 5)
    root = cluster.root()
    return [root, next(name for name in cluster.coordinators if name != root)]


def grow(count: int, cluster: Cluster) -> None:
    need_coordinators(cluster, count - 2)
    add(cluster, 2)


def replace_root(cluster: Cluster) -> None:
    need_coordinators(cluster, 3)
    add(cluster, 1)
    remove(cluster, [cluster.root()])


def cut_site(cluster: Cluster) -> str:
    with cluster.cut_off(*root_and_another(cluster)):
        last(cluster)
    return ""


def new_program(cluster: Cluster) -> str:
    if cluster.options.upgrade_to is None:
        raise Failure("an upgrade needs --upgrade-to")
    return str(cluster.options.upgrade_to / "bin/gracetree")


def upgrade(cluster: Cluster, name: str) -> None:
    cluster.programs[name] = new_program(cluster)
    restart(cluster, name)


def upgrade_coordinators(cluster: Cluster) -> None:
    root = cluster.root()
    for name in sorted(cluster.coordinators, key=lambda each: each != root):
        upgrade(cluster, name)
        time.sleep(0.5)


def upgrade_hosts(cluster: Cluster) -> None:
    for host in cluster.hosts:
        with cluster.faulty(host):
            upgrade(cluster, host)
        time.sleep(0.3)


def finish_upgrade(cluster: Cluster) -> None:
    run(new_program(cluster), "upgrade", "finish", "--host", cluster.observer())


def timed(procedure: Callable[[Cluster], None]) -> Callable[[Cluster], str]:
    def event(cluster: Cluster) -> str:
        began = time.monotonic()
        procedure(cluster)
        return f"took {time.monotonic() - began:.1f} s"

    return event


PROCEDURES: dict[str, Callable[[Cluster], str]] = {
    "grow-to-3": timed(partial(grow, 3)),
    "grow-to-5": timed(partial(grow, 5)),
    "kill-site": lambda cluster: kill(cluster, *root_and_another(cluster)),
    "cut-site": cut_site,
    "shrink-to-3": timed(lambda cluster: remove(cluster, root_and_another(cluster))),
    "replace-root": timed(replace_root),
    "upgrade-coords": timed(upgrade_coordinators),
    "upgrade-hosts": timed(upgrade_hosts),
    "upgrade-finish": timed(finish_upgrade),
}
