"""Makes requests through the Python client."""
import itertools
import random
import threading
import time

from auditor.model import Rejection
from history.caller import PASSING, Caller, servers
from history.model import QUOTAS, digest_of, lines_of, numbers_in, packet_text
from history.record import APPLIED, REFUSED, UNKNOWN
from rig.served import Relay, gracetree

SWITCHES = "load", "rollback", "create", "delete"


def unreliable(target, pieces, loses_answers):
    """A relay that, after so many pieces have come back, loses the answers or holds the requests."""
    relay, count = Relay(target), itertools.count()

    def drops_answer():
        is_broken = next(count) >= pieces
        if is_broken and not loses_answers:
            relay.passes = 0
        return is_broken and loses_answers

    relay.drops_answer = drops_answer
    return relay


class Program(Caller):
    def __init__(self, addresses, credentials, table=None, timeout=None):
        super().__init__(None, table, interface="python", credentials=credentials)
        self.client = gracetree.Client(addresses, credentials, self.table, self.author, timeout or random.choice([0.3, 2, 10]))
        self.revision, self.is_unsure, self.open = 0, False, []

    def send(self, op, **request):
        self.open.append(super().send(op, **request))

    def answer(self, effect=APPLIED, **fields):
        self.note("done", id=self.open.pop(0), effect=effect, **fields)

    def receive(self, receipt):
        self.revision = receipt.revision or self.revision
        fields = {name: getattr(receipt, name) for name in ("effect", "edit", "revision", "position", "discarded", "reason")}
        self.answer(**fields, rejection=Rejection[receipt.rejection.replace("not_judged", "none").upper()])

    def write(self, op, request):
        if op in ("create", "delete"):
            name = random.choice([each for each in PASSING if each != self.table])
            self.send(op, table=name)
            return self.client.create_table(name, quota_bytes=QUOTAS.get(name)) if op == "create" else self.client.delete_table(name)
        condition = self.revision if random.random() < 0.2 else None
        self.send(op, condition=condition, **request)
        if op == "load":
            return self.client.load(lines_of(**request), if_revision=condition)
        if op == "rollback":
            return self.client.roll_back(condition, **request)
        return self.client.change(*lines_of(**request | {"since": None}), if_revision=condition, if_unchanged_since=request.get("since"))

    def read(self, op, request):
        if op == "list":
            listing = self.client.list_rules()
            return {"revision": listing.revision, "answer": digest_of(listing.rules)}
        if op == "diff":
            difference = self.client.diff(lines_of(**request))
            return {"revision": difference.revision, "answer": numbers_in(difference.edits)}
        if op == "counters":
            counts = self.client.counters()
            return {"answer": [[each.number, each.packets, each.bytes] for each in counts.rules], "missing": counts.missing_hosts}
        if op == "lookup":
            return {"answer": self.client.look_up(packet_text(request["value"]))[0]}
        return {"answer": {each.name: [each.revision, each.rules] for each in self.client.tables()}}

    def ask(self, card):
        op, request = self.draw(card)
        if op == "stream":
            changes = [self.change() for _ in range(random.randrange(1, 30))]
            for each in changes:
                self.send("change", **each)
            for receipt in self.client.apply([lines_of(**each) for each in changes]):
                self.receive(receipt)
        elif op == "change" or op in SWITCHES and not self.is_unsure:  # The witness could not tell two unknown ones apart.
            receipt, id, healthy = self.write(op, request), self.open[0], random.random() < 0.5
            self.receive(receipt)
            self.is_unsure |= op in SWITCHES and receipt.effect == UNKNOWN
            if receipt and random.random() < 0.2 and (waited := self.client.wait(receipt.position, healthy, random.choice([0, 0.2]))):
                self.note("healthy" if healthy else "forced", id=id, left_out=waited.left_out)
        elif op not in SWITCHES:
            self.send(op, **request)
            self.answer(**self.read(op, request))


def deliver_late(relay, is_over):
    """Passes on what the relay holds once its client has moved to another server, or has ended."""
    while not relay.held and not is_over.wait(0.1):
        pass
    is_over.wait(5)
    relay.release()
    time.sleep(0.5)
    relay.close()


def python(cards, credentials="admin", is_unlucky=False):
    addresses, is_over = servers(), threading.Event()
    if is_unlucky:
        relay = unreliable(addresses[0], random.randrange(3, 40), loses_answers=random.random() < 0.5)
        addresses.insert(0, relay.address)
        threading.Thread(target=deliver_late, args=(relay, is_over)).start()
    program, end = Program(addresses, credentials), time.monotonic() + random.uniform(2, 12)
    with program.client:
        while time.monotonic() < end:
            try:
                program.ask(next(cards))
            except gracetree.Error as error:
                while program.open:
                    program.answer(REFUSED, reason=str(error))
            time.sleep(random.random() * 0.15)
    is_over.set()
