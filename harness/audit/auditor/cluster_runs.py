"""The runs on a cluster of local processes, each member with the audit's own replica."""
import contextlib
import os
import time
import uuid

from .cluster_judge import ClusterJudge
from .faults import disguised
from .machine import ClusterFile, Machine
from .record import Record
from .stage import CONTAINER, Stuck, wait_for

OUTAGE = 2.6  # seconds: long enough that a report is due
CALM = 2.6  # seconds: long enough that frees are due again
EVERY_SIDE = 255  # as in clients/cluster_main.cpp
TORRENT = dict(ballast_per_second=1000, ballast_bytes=4000)


class Rig:
    def __init__(self, stage, hosts, load, settings):
        self.stage = stage
        path = stage.folder / "cluster.toml"
        settings = dict(fanout=2, retired_limit=10**9, checkpoint_bytes=1 << 20) | settings
        stage.start_client("gracetree-audit-cluster", role="setup", cluster=str(path), hosts=hosts, **settings).reap()
        cluster = ClusterFile(path)
        cluster.log_settings(stage)
        self.machines = [Machine(stage, cluster, name, **load) for name in cluster.members]
        self.coordinators, self.hosts = self.machines[:3], self.machines[3:]

    def start(self, machines, seconds=60):
        for machine in machines:
            machine.start()
        for machine in machines:
            machine.await_service(seconds)

    def start_padded(self, megabytes):
        """Starts every member, with checkpoints of that size."""
        for machine in self.coordinators:
            machine.padding_mb = megabytes
        self.start(self.machines)

    def root(self):
        def only_root():
            roots = [machine for machine in self.coordinators if machine.state() == "root"]
            return len(roots) == 1 and roots[0]

        return wait_for(only_root, "one root")

    def host(self):
        return self.stage.dice.choice(self.hosts)

    def settled(self):
        """Whether the log has stood still for a second, and every member has come as far with it."""
        with contextlib.suppress(Stuck):
            before = self.hosts[0].status()["root"]["applied"]
            time.sleep(1)
            statuses = [machine.status()["local"] for machine in self.machines]
            return all(status["applied"] == before and status["freed"] == statuses[0]["freed"] for status in statuses)
        return False

    def black_out(self):
        for process in self.stage.alive():
            process.pause()
        for machine in self.machines:
            machine.power_off()

    def _move(self, machines, side):
        with open(self.stage.folder / "sides", "r+b") as sides:
            for machine in machines:
                os.pwrite(sides.fileno(), bytes([side]), self.machines.index(machine))

    @contextlib.contextmanager
    def cut(self, machines):
        """Cuts the agents' links. A coordinator's etcd stays connected, which lets a deposed root try to commit."""
        names = [machine.name for machine in machines]
        self.stage.log("cut", members=names)
        self._move(machines, 1)
        yield
        self._move(machines, 0)
        self.stage.log("heal", members=names)

    @contextlib.contextmanager
    def estranged(self, one, other):
        """Cuts the link between two agents, and no other. It counts as the loss of one of them."""
        self._move([machine for machine in self.machines if machine not in (one, other)], EVERY_SIDE)
        with self.cut([one]):
            yield
        self._move(self.machines, 0)


@contextlib.contextmanager
def paused(processes):
    for process in processes:
        process.pause()
    yield
    for process in processes:
        process.resume()


@contextlib.contextmanager
def cluster(stage, hosts=6, load=None, patience=0, begin=lambda rig: rig.start(rig.machines), **settings):
    """With `patience`, the last records have that many seconds more to reach every member."""
    rig = Rig(stage, hosts, load or {}, settings)
    try:
        begin(rig)
        time.sleep(CALM)
        yield rig
        stage.log("unload")
        stage.quit(stage.alive("worker"))
        time.sleep(CALM)
        if patience:
            wait_for(rig.settled, "every member to free all of the log", patience)
        for agent in stage.alive("agent"):
            agent.order("stock")
        for agent in stage.alive("agent"):
            agent.await_event("census")
        stage.quit(stage.alive())
    finally:
        stage.kill_all()
        for machine in rig.machines:
            machine.lose_memory()


def judge(folder):
    return ClusterJudge(Record(folder))


def brief(stage):
    """A stalled reader on one host while another is cut off, against a small cap."""
    with cluster(stage, hosts=3, retired_limit=400_000) as rig:
        rig.hosts[0].worker.watch_sleepers()
        rig.hosts[1].worker.order("stall", 1, OUTAGE)
        with rig.cut([rig.hosts[2]]):
            time.sleep(OUTAGE)
        time.sleep(CALM)
        rig.hosts[0].worker.log_sleepers()


def silence(stage):
    """Hosts are paused and cut off, high and low in the tree, and readers stall or stop. Then a flood."""
    with cluster(stage, hosts=8) as rig:
        witness, others = rig.hosts[-1], rig.hosts[:-1]
        witness.worker.watch_sleepers()
        victim = stage.dice.choice(others)
        victim.worker.order("stall", 2, OUTAGE)
        time.sleep(0.1)
        for fault in (paused([victim.worker]), paused(others[0].processes()), rig.cut(stage.dice.sample(others, 3)),
                      paused([others[1].agent])):
            with fault:
                time.sleep(OUTAGE)
            time.sleep(CALM)
        for host in others[:3]:
            host.worker.order("flood", 0, 3)
        time.sleep(3)
        witness.worker.log_sleepers()


def restarts(stage):
    """Agents and readers die apart and together, a host leaves, and hosts return with an old or empty disk."""
    with cluster(stage) as rig:
        for _ in range(12):
            host = rig.host()
            host.worker.order("stall", 1, 0.4)
            time.sleep(stage.dice.uniform(0.02, 0.2))
            host.agent.kill()
            host.start_agent()
            time.sleep(0.3)
        host = rig.host()
        host.worker.order("stall", 1, 60)
        time.sleep(0.2)
        host.worker.kill()
        host.start_worker()
        time.sleep(CALM)
        for damage in (None, Machine.roll_back, Machine.wipe):
            if damage is None:
                host.back_up()
            host.power_off()
            if damage:
                host.note("orphan")
                damage(host)
            rig.start([host])
            if damage:
                time.sleep(1.5)
                host.fence_predecessor()
            time.sleep(CALM)
        host.worker.order("stall", 1, 1)
        host.agent.kill()
        host.wipe()  # its segment and its readers stay
        host.start_agent()
        time.sleep(CALM)
        host.agent.kill()
        time.sleep(11)  # past the clients' timeout
        host.start_agent()
        time.sleep(CALM)
        host = rig.host()
        stage.quit([host.worker])
        host.note("leave")
        host.command("host", "leave", host.name)
        host.note("left")
        with paused([host.agent]):
            time.sleep(OUTAGE)
        host.note("join")
        host.command("host", "join", host.name)
        host.start_worker()
        host.await_service()
        time.sleep(CALM)


def impostor(stage):
    """A host's agent restarts on a new segment while an old reader still reads: with its disk, without it, and in a
    container from which that reader cannot be seen."""
    with cluster(stage, hosts=3) as rig:
        for host, wiped, wrapper in zip(rig.hosts, (False, True, False), ((), (), [*CONTAINER, "--mount-proc"])):
            survivor = host.worker
            survivor.order("stall", 1, 60)
            time.sleep(0.2)
            host.agent.kill()
            host.note("orphan")
            host.lose_memory()
            if wiped:
                host.wipe()
            host.start_agent(wrapper)
            host.start_worker()
            host.await_service()
            time.sleep(OUTAGE)
            survivor.kill()
            host.fence_predecessor()
            time.sleep(CALM)


def new_kernel(stage, machine_id, firmware=None, card=None):
    """A wrapper that shows a machine which has just booted. Its hardware is known by a firmware UUID, or by a network card."""
    classes = stage.folder / uuid.uuid4().hex
    if firmware:
        (classes / "dmi/id").mkdir(parents=True)
        (classes / "dmi/id/product_uuid").write_text(f"{uuid.UUID(int=firmware)}\n")
    if card:
        (classes / "net/card/device").mkdir(parents=True)
        (classes / "net/card/addr_assign_type").write_text("0\n")
        (classes / "net/card/address").write_text(f"52:54:00:00:00:{card:02x}\n")
    files = {"/sys/class": classes}
    for path, content in (("/proc/sys/kernel/random/boot_id", f"{uuid.uuid4()}\n"), ("/etc/machine-id", machine_id),
                          ("/proc/uptime", "0.00 0.00\n")):
        if os.path.exists(path):
            files[path] = stage.folder / uuid.uuid4().hex
            files[path].write_text(content)
    return disguised(files, "--map-current-user", "--keep-caps")


def move_under_readers(rig, hosts, coordinators, kernel):
    """These members' folders move to another machine, while a reader of each host still reads on the first."""
    earlier = [(host, host.incarnation(), host.worker) for host in hosts]
    for host in hosts:
        host.worker.order("stall", 1, 60)
    time.sleep(0.2)
    for host in hosts:
        host.agent.kill()
        host.note("orphan")
        host.lose_memory()
    for machine in coordinators:
        machine.power_off()
    for machine in coordinators + hosts:
        machine.kernel = kernel
    rig.start(coordinators + hosts)
    time.sleep(OUTAGE)
    asked = rig.hosts[-1]
    for host, old, survivor in earlier:
        survivor.kill()
        host.note("fence")
        if old in asked.incarnations(host.name):
            asked.command("host", "fence", host.name, "--incarnation", f"{old:x}", "--host", asked.name)
    time.sleep(CALM)


def reboots(stage):
    """A host starts under a new kernel, which is all the proof that it has. Then its folder moves to another machine while a
    reader still reads on the first: one with another machine id, with none, and a clone that differs only in its hardware."""
    def begin(rig):
        for host, machine_id in zip(rig.hosts, ("a" * 32, "")):
            host.kernel = new_kernel(stage, machine_id, firmware=1)
        rig.start(rig.machines)

    with cluster(stage, hosts=3, begin=begin, never_cloned=1) as rig:
        named, nameless, _ = rig.hosts
        named.worker.order("stall", 1, 60)
        time.sleep(0.2)
        named.power_off()
        named.kernel = new_kernel(stage, "a" * 32, firmware=1)
        rig.start([named])
        time.sleep(CALM)
        for host, machine_id, firmware in ((named, "b" * 32, 1), (nameless, "", 1), (named, "b" * 32, 2)):
            move_under_readers(rig, [host], [], new_kernel(stage, machine_id, firmware))


def card_reboots(stage):
    """As under `gracetree up`, one machine runs every member, and is known only by its network card. It reboots, and needs no
    fence. Then every folder moves to a clone with another card, and one host's to a clone with the same card."""
    def boot_all(rig):
        kernel = new_kernel(stage, "a" * 32, card=1)
        for machine in rig.machines:
            machine.kernel = kernel
        rig.start(rig.machines)

    with cluster(stage, hosts=2, begin=boot_all) as rig:
        rig.hosts[0].worker.order("stall", 1, 60)
        time.sleep(0.2)
        for machine in rig.machines:
            machine.power_off()
        boot_all(rig)
        time.sleep(OUTAGE)
        move_under_readers(rig, rig.hosts, rig.coordinators, new_kernel(stage, "a" * 32, card=2))
        move_under_readers(rig, rig.hosts[:1], [], new_kernel(stage, "a" * 32, card=2))


def resends(stage):
    """A writer outlives its host's incarnation and resends through the next, while the first copies wait in a paused relay."""
    with cluster(stage) as rig:
        by_name = {host.name: host for host in rig.hosts}
        for _ in range(8):
            seat = stage.dice.choice([seat for seat in rig.host().status()["hosts"] if seat["parent"]])
            host, relay = by_name[seat["name"]], by_name[seat["parent"]]
            survivor = host.worker
            with paused([relay.agent]):
                time.sleep(0.05)
                host.agent.kill()
                host.note("orphan")
                host.lose_memory()
                host.start()
                time.sleep(stage.dice.uniform(0.15, 0.45))
            host.await_service()
            time.sleep(0.5)
            survivor.kill()
            host.fence_predecessor()
            time.sleep(1)
        time.sleep(CALM)


def laggards(stage):
    """Hosts reboot and join while their replicas are slow, so that the log runs ahead of what they have applied. Then
    agents are killed in the middle of a slow record or handler."""
    with cluster(stage, hosts=3) as rig:
        for host in rig.hosts:
            host.power_off()
            host.start_agent(lag_ms=3000)
            host.start_worker()
            host.await_service()
            time.sleep(1.5)
        for _ in range(12):
            host.agent.kill()
            host.start_agent(lag_ms=700)
            time.sleep(stage.dice.uniform(0.3, 0.7))
        time.sleep(CALM)


def writers(stage):
    """At 50,000 records a second, writers are stopped and killed inside their calls, and so are their agents."""
    dice = stage.dice
    with cluster(stage, hosts=3, load=dict(ballast_per_second=12_500, ballast_bytes=40), checkpoint_bytes=16 << 20) as rig:
        for round_ in range(16):
            host = rig.host()
            writer = host.start_writer(stepped=1)
            writer.await_event("ready")
            stepper = stage.start_stepper(writer) if round_ % 2 else None
            time.sleep(dice.uniform(0.1, 0.4))
            if round_ == 0:
                writer.pause()
                time.sleep(OUTAGE)
            if dice.random() < 0.5:
                host.agent.kill()
                host.start_agent()
                time.sleep(dice.uniform(0, 0.5))
            writer.kill()
            if stepper:
                stepper.reap()
        time.sleep(CALM)


def torrent(stage):
    """12 MB a second are offered to a small log, first with every host well and then with one silent."""
    with cluster(stage, hosts=3, load=TORRENT, checkpoint_bytes=4 << 20, log_limit=24 << 20) as rig:
        for series, (silent, filling, weighing) in enumerate((([], 10, 30), ([rig.host()], 5, 20))):
            writers = len(rig.hosts) - len(silent)
            stage.log("stream", bytes_per_second=writers * TORRENT["ballast_per_second"] * TORRENT["ballast_bytes"])
            with rig.cut(silent):
                time.sleep(filling)  # for the caches, and then the log, to reach their limits
                for _ in range(weighing):
                    for machine in rig.machines:
                        machine.agent.order("weigh", series)
                    time.sleep(1)
        time.sleep(2 * CALM)


def long_log(stage):
    """All three coordinators lose power with 120 MB of log since the last checkpoint, as a large table would leave them."""
    with cluster(stage, hosts=3, load=TORRENT, checkpoint_bytes=128 << 20, late_checkpoints=1) as rig:
        time.sleep(10 - CALM)
        for machine in rig.coordinators:
            machine.agent.pause()
        for machine in rig.coordinators:
            machine.power_off()
        rig.start(rig.coordinators)
        time.sleep(CALM)


def cold_start(stage):
    """All power fails after 120 MB of log, with checkpoints at their defaults."""
    with cluster(stage, hosts=3, load=TORRENT, checkpoint_bytes=128 << 20) as rig:
        time.sleep(10 - CALM)
        rig.black_out()
        rig.start(rig.machines)
        time.sleep(CALM)


def fencing(stage):
    """A silent host still reads, so the fencing program refuses. Then its power goes, and the program confirms it."""
    with cluster(stage, hosts=3, load=dict(ballast_per_second=2000, ballast_bytes=40), fence_after_ms=1000) as rig:
        victim, asked = stage.dice.sample(rig.hosts, 2)
        victim.worker.order("stall", 1, 60)
        with rig.cut([victim]):
            time.sleep(2 * OUTAGE)
            victim.power_off()
        (stage.folder / f"{victim.name}.off").touch()
        wait_for(lambda: not asked.incarnations(victim.name), "the fence")
        victim.note("left")
        time.sleep(CALM)
        (stage.folder / f"{victim.name}.off").unlink()
        victim.note("join")
        rig.start([victim])


def mistakes(stage):
    """Commands and a fencing program that would free under a reader if they were obeyed."""
    with cluster(stage, hosts=3, fence_after_ms=1000) as rig:
        host, asked = stage.dice.sample(rig.hosts, 2)

        def attempt(*words, spares, claim):
            stage.command("host", *words, "--timeout", 1, "--cluster", host.cluster.path)
            stage.log("guard", holds=spares in asked.incarnations(host.name), claim=claim)

        old, survivor = host.incarnation(), host.worker
        survivor.order("stall", 1, 60)
        time.sleep(0.2)
        attempt("fence", host.name, spares=old, claim="a host that answers is not fenced by name")
        attempt("leave", host.name, spares=old, claim="a host does not leave under a reader")
        host.agent.kill()
        host.note("orphan")
        host.lose_memory()
        host.wipe()
        rig.start([host])
        confirmation = stage.folder / f"{host.name}.off"
        confirmation.touch()  # of whichever machine the program takes the name to mean
        if stage.plant == "careless-fence":
            asked.command("host", "fence", host.name, "--incarnation", f"{old:x}")
        time.sleep(2 * OUTAGE)
        stage.log("guard", holds=old in asked.incarnations(host.name), claim="the fencing program is not run for a name with two lives")
        confirmation.unlink()
        survivor.kill()
        host.worker.order("stall", 1, 2 * OUTAGE)
        with rig.cut([host]):
            time.sleep(OUTAGE)
            attempt("fence", host.name, "--host", asked.name, spares=host.incarnation(),
                    claim="a fence by name does not guess between two silent lives")
        time.sleep(CALM)
        host.fence_predecessor()
        time.sleep(CALM)


def growth(stage):
    """A host is added as the manual says: a longer file, and every agent restarted in turn, here under a stalled reader."""
    def begin_without_the_last(rig):
        *others, newcomer = rig.machines
        path = newcomer.cluster.path
        whole = path.read_text()
        path.write_text(whole.rpartition("[[host]]")[0])
        newcomer.note("absent")
        newcomer.note("left")
        rig.start(others)
        path.write_text(whole)

    with cluster(stage, hosts=4, begin=begin_without_the_last) as rig:
        *others, newcomer = rig.machines
        for machine in others:
            rig.hosts[0].worker.order("stall", 1, 0.4)
            stage.quit([machine.agent])
            machine.start_agent()
            wait_for(lambda: machine.state() in ("standby", "root", "joined"), f"{machine.name} to serve")
            time.sleep(0.5)
        rig.start([newcomer])
        newcomer.note("join")
        time.sleep(1)
        newcomer.worker.order("stall", 1, OUTAGE)
        time.sleep(OUTAGE + CALM)


def takeovers(stage):
    """The root is paused, cut off and killed, and comes back with its disk, an old one and an empty one."""
    with cluster(stage) as rig:
        for fault in (lambda root: paused(root.processes()), lambda root: rig.cut([root]),
                      lambda root: rig.cut([root, rig.host()])):
            rig.host().worker.order("stall", 1, 0.8)
            with fault(rig.root()):
                time.sleep(OUTAGE)
            time.sleep(CALM)
        for damage in (None, Machine.roll_back, Machine.wipe):
            root = rig.root()
            if damage == Machine.roll_back:
                with paused(root.processes()):
                    root.back_up()
                time.sleep(CALM)
            root.power_off()
            time.sleep(OUTAGE)
            if damage:
                damage(root)
            rig.start([root])
            time.sleep(CALM)


def blackouts(stage):
    """The quorum is lost. Then everything is, three times: with one disk wiped, with one rolled back, with all kept."""
    with cluster(stage, hosts=4) as rig:
        pair = stage.dice.sample(rig.coordinators, 2)
        for machine in pair:
            machine.power_off()
        time.sleep(3 * OUTAGE)
        rig.start(pair)
        time.sleep(CALM)
        for damage in (Machine.wipe, Machine.roll_back, None):
            victim = rig.root()
            if damage == Machine.roll_back:
                with paused(victim.processes()):
                    victim.back_up()
                time.sleep(CALM)
            rig.black_out()
            if damage:
                damage(victim)
            rig.start(rig.machines)
            time.sleep(CALM)


def chaos(stage, rounds=14):
    """Several faults at once, drawn at random, on hosts and coordinators alike."""
    dice = stage.dice

    @contextlib.contextmanager
    def crash(machine, whole):
        machine.power_off() if whole else machine.agent.kill()
        yield
        machine.start() if whole else machine.start_agent()

    with cluster(stage) as rig:
        for _ in range(rounds):
            rig.host().worker.order(dice.choice(["stall", "flood"]), 1, dice.uniform(0, 1.5))
            with contextlib.ExitStack() as faults:
                faults.enter_context(rig.cut(dice.sample(rig.machines, dice.randrange(3))))
                for machine in dice.sample(rig.machines, dice.randint(1, 4)):
                    faults.enter_context(dice.choice([paused(machine.processes()), crash(machine, True), crash(machine, False)]))
                    time.sleep(dice.uniform(0, 0.3))
                time.sleep(dice.uniform(0, 1))
            time.sleep(dice.choice([0.1, 0.5, CALM]))
        for machine in rig.machines:
            machine.await_service()
        time.sleep(CALM)
