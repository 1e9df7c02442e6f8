"""Runs on what an operator or an application does to a sound cluster: new certificates, restarts, a replica that fails."""
import signal
import time

from .cluster_runs import CALM, OUTAGE, Rig, cluster, paused
from .faults import family, send
from .stage import Stage

FENCE_AFTER = 4  # seconds
AUTHORITY_SPREADS = 10  # seconds, as the manual says


def expect_no_fence(rig: Rig, when: str) -> None:
    asked = sorted(path.stem for path in rig.stage.folder.glob("*.asked"))
    rig.stage.log("guard", holds=not asked, claim=f"the fencing program is not run {when} (it was for {asked})")


def certificates(stage: Stage) -> None:
    """Every certificate is renewed, and then the authority is replaced. No fault is logged, so nothing excuses a refusal or a gap."""
    with cluster(stage, hosts=3, fence_after_ms=FENCE_AFTER * 1000) as rig:
        for verb, rest in (("renew", CALM), ("rotate", AUTHORITY_SPREADS), ("rotate", CALM), ("rotate", AUTHORITY_SPREADS)):
            rig.hosts[0].command("certificates", verb)
            time.sleep(rest)
        expect_no_fence(rig, "while certificates change")


def frozen_root(stage: Stage) -> None:
    """The root is frozen just as a silent host answers again. Then most hosts are cut off from it. The fencing program must not run."""
    with cluster(stage, hosts=3, fence_after_ms=FENCE_AFTER * 1000) as rig:
        for _ in range(2):
            root = rig.root()
            with paused([rig.host().agent]):
                time.sleep(FENCE_AFTER - 1)
                root.agent.pause()
            time.sleep(FENCE_AFTER + 1)
            root.agent.resume()
            time.sleep(CALM)
        expect_no_fence(rig, "for time in which the root was frozen")
        with rig.cut(stage.dice.sample(rig.hosts, 2)):
            time.sleep(2 * FENCE_AFTER)
        time.sleep(CALM)
        expect_no_fence(rig, "for most of the fleet")


def two_of_three(stage: Stage) -> None:
    """With one coordinator's power off, each of the others has its etcd crash, and is restarted cleanly."""
    with cluster(stage, hosts=3) as rig:
        away, *others = stage.dice.sample(rig.coordinators, 3)
        away.power_off()
        time.sleep(CALM)
        for machine in others:
            machine.note("cut")  # for the other checks, which expect nothing until all three are back
            send(family(machine.agent.child.pid)[1:], signal.SIGKILL)
            machine.note("heal")
            machine.note("whole-disk")
            time.sleep(CALM + 1)
            machine.agent.kill() if stage.plant == "unsealed-disk" else stage.quit([machine.agent])
            machine.start_agent()
            machine.note("whole-disk")
            time.sleep(CALM + 1)
        rig.start([away])
        time.sleep(CALM)


def failing_replicas(stage: Stage) -> None:
    """A replica throws, and one blocks. Then one runs out of room behind another host's stalled reader, and needs its own frees to go on."""
    with cluster(stage, hosts=3) as rig:
        stalled, *others = rig.hosts
        for verb in ("throw", "block", "shrink"):
            host = stage.dice.choice(others)
            if verb == "shrink":
                stage.quit([host.worker])  # the root tells a host that writes of each free directly
                stalled.worker.order("stall", 1, OUTAGE + 1)
                time.sleep(0.2)
            host.note("fail")
            host.agent.order(verb, 0, OUTAGE + 1)
            time.sleep(OUTAGE + 1)
            host.note("mend")
            time.sleep(2 * CALM)
        host.start_worker()
        time.sleep(CALM)
