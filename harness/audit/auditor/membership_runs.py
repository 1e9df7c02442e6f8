"""Runs in which readers do not ask whether their host is a member, and hosts return with disks that cannot be trusted."""
import shutil
import time
from pathlib import Path

from .cluster_runs import CALM, Rig, cluster
from .machine import Machine
from .stage import Stage, wait_for


def door(stage: Stage) -> None:
    """Readers knock without pause on a coordinator, on a host that leaves and joins, and on one that reboots with a slow replica."""
    dice = stage.dice
    with cluster(stage, hosts=3) as rig:
        host, rebooted = dice.sample(rig.hosts, 2)
        outsider, knocker = dice.choice(rig.coordinators).start_knocker(), host.start_knocker()
        stage.quit([host.worker])
        for round_ in range(10):
            time.sleep(dice.uniform(0.1, 0.3))
            host.note("leave")
            wait_for(lambda: stage.command("host", "leave", host.name, "--cluster", host.cluster.path).returncode == 0, "a leave")
            host.note("left")
            time.sleep(dice.uniform(0.1, 0.3))
            if round_ % 3 == 2:
                host.agent.kill()
                time.sleep(0.1)
                host.start_agent().await_event("ready")
                time.sleep(0.2)
            host.note("join")
            host.command("host", "join", host.name)
        host.start_worker()
        host.await_service()
        for _ in range(2):
            rebooted.power_off()
            rebooted.start_agent(lag_ms=1500)
            early = rebooted.start_knocker()
            rebooted.start_worker()
            rebooted.await_service()
            time.sleep(1)
            stage.quit([early])
        time.sleep(CALM)
        outsider.kill()
        stage.quit([knocker])


def stored_files(folder: Path) -> list[Path]:
    """Everything in a host's folder that it may have kept of the cluster's data."""
    return [path for path in sorted(folder.rglob("*")) if path.is_file() and path.name not in ("identity", "lock") and path.stat().st_size]


def replace_stored_files(host: Machine, source: Path, mixed: bool = False) -> None:
    for path in [] if mixed else stored_files(host.disk):
        path.unlink()
    for path in stored_files(source):
        target = host.disk / path.relative_to(source)
        target.parent.mkdir(parents=True, exist_ok=True)
        target.unlink(missing_ok=True)
        shutil.copy(path, target)


def caches(stage: Stage) -> None:
    """A host reboots after its stored checkpoints and log were deleted, altered, cut short, put back from long ago, or
    exchanged for another cluster's. Then every host does, in a power loss everywhere."""
    dice = stage.dice
    # A host caches only a checkpoint of 1 MiB or more.
    settings = dict(load=dict(ballast_per_second=2000, ballast_bytes=400), begin=lambda rig: rig.start_padded(2), checkpoint_bytes=8 << 20)
    foreign, old = stage.folder / "foreign", stage.folder / "old"

    def await_cache(host: Machine) -> None:
        wait_for(lambda: any(host.disk.glob("*.checkpoint")), f"{host.name} to hold a checkpoint")

    def copy_of_cache(rig: Rig, target: Path) -> None:
        await_cache(rig.hosts[0])
        rig.hosts[0].power_off()
        shutil.copytree(rig.hosts[0].disk, target, ignore=shutil.ignore_patterns("*.sock"))
        rig.start(rig.hosts[:1])

    def some_files(host: Machine) -> list[Path]:
        files = stored_files(host.disk)
        return dice.sample(files, dice.choice([min(1, len(files)), len(files)]))

    def delete(host: Machine) -> None:
        for path in some_files(host):
            path.unlink()

    def alter(host: Machine) -> None:
        for path in some_files(host):
            contents = bytearray(path.read_bytes())
            contents[dice.randrange(min(len(contents), dice.choice([1000, len(contents)])))] ^= 1
            path.write_bytes(contents)

    def cut_short(host: Machine) -> None:
        for path in some_files(host):
            path.write_bytes(path.read_bytes()[:dice.randint(0, path.stat().st_size)])

    damages = [lambda host: None, delete, alter, alter, alter, cut_short, lambda host: replace_stored_files(host, old),
               lambda host: replace_stored_files(host, foreign), lambda host: replace_stored_files(host, foreign, mixed=True)]

    (stage.folder / "other").mkdir()
    with Stage(stage.build, stage.folder / "other", stage.seed + 1) as other, cluster(other, hosts=1, **settings) as rig:
        copy_of_cache(rig, foreign)
    with cluster(stage, hosts=3, **settings) as rig:
        copy_of_cache(rig, old)
        for turn, damage in enumerate(dice.sample(damages, len(damages))):
            host = rig.hosts[turn % len(rig.hosts)]
            await_cache(host)
            host.power_off()
            damage(host)
            rig.start([host])
            time.sleep(dice.uniform(0.3, 1))
        for _ in range(3):
            time.sleep(CALM)
            rig.black_out()
            for host in rig.hosts:
                dice.choice(damages)(host)
            rig.start(rig.machines)
        time.sleep(CALM)
