"""Makes requests through the commands, on a host or with --server. Each command is a caller of its own."""
import json
import random
import os
import re
import subprocess
import time
from contextlib import suppress

from auditor.model import Rejection
from history.caller import LASTING, PASSING, Caller, servers
from history.model import MANY, QUOTAS, digest_of, lines_of, numbers_in, packet_text, time_value
from history.python_client import unreliable
from history.record import APPLIED, REFUSED, UNKNOWN
from rig.served import gracetree

CAUSES = {
    "already has this": Rejection.EXISTS,
    "no such rule|there is no rule": Rejection.ABSENT,
    "several rules": Rejection.AMBIGUOUS,
    "table has no room": Rejection.NO_ROOM,
    "is at revision": Rejection.OTHER_REVISION,
    "would empty it": Rejection.MALFORMED,
    "has changed since": Rejection.CHANGED,
    "too old to tell": Rejection.TOO_OLD,
    "its quota|table's quota": Rejection.OVER_QUOTA,
    "came first": Rejection.OVERTAKEN,
    "has that name": Rejection.TABLE_EXISTS,
}


def refusal(text):
    edit, revision = re.search(r"edit (\d+):", text), re.search(r"is at revision (\d+)", text)
    rejection = next((cause for words, cause in CAUSES.items() if re.search(words, text)), Rejection.NONE)
    return dict(effect=REFUSED, rejection=rejection, edit=int(edit[1]) - 1 if edit else 0, revision=revision and int(revision[1]), reason=text)


def counts_in(text):
    counts = json.loads(text)
    return {"answer": [[each["number"], each["packets"], each["bytes"]] for each in counts["rules"]], "missing": counts["missing_hosts"]}


def way_to(host, first=()):
    return ["--host", host] if host else ["--server", ",".join([*first, *servers()]), "--credentials", "admin"]


class Command(Caller):
    def __init__(self, host, table=None, first_servers=(), life=None, timeout=None, wait=None):
        """The command is killed after `life` seconds."""
        super().__init__(host, table, interface="command")
        self.life, self.way = life, way_to(host, first_servers)
        self.timed = [*self.way, "--timeout", timeout or random.choice([0.3, 2, 2, 5])]
        self.wait = wait or random.choice([[], [], ["--wait"], ["--wait-healthy", *random.choice([[], ["--allowance", "0.2"]])]])
        self.writing = [*self.timed, "--table", self.table, "--author", self.author, *self.wait]

    def run(self, *words, lines=()):
        try:
            result = subprocess.run(["gracetree", *map(str, words)], input="".join(line + "\n" for line in lines),
                                    capture_output=True, text=True, timeout=self.life)
        except subprocess.TimeoutExpired:
            self.note("killed")
            raise
        if result.returncode not in (0, 1, 2):
            self.note("crash", what=words, code=result.returncode, reason=result.stderr[-300:])
        return result

    def note_wait(self, id, result):
        left_out = [name for names in re.findall("did not wait for (.*)", result.stderr) for name in names.split(", ")]
        if self.wait:
            self.note("forced" if self.wait == ["--wait"] else "healthy", id=id, left_out=left_out)

    def write(self, op, request, *words, lines=()):
        options = [*self.timed, *self.wait] if op in ("create", "delete") else self.writing
        id, result = self.send(op, **request), self.run(*words, *options, lines=lines)
        if found := re.search(r"at position (\d+), revision (\d+)", result.stdout):
            discarded = re.search(r"discarding (\d+)", result.stdout)
            self.note("done", id=id, effect=APPLIED, position=int(found[1]), revision=int(found[2]), code=result.returncode,
                      discarded=int(discarded[1]) if discarded else 0)
            self.note_wait(id, result)
        elif found := re.search(r"accepted at position (\d+), but", result.stderr):
            self.note("done", id=id, effect=APPLIED, position=int(found[1]))
        elif "may have taken effect" in result.stderr:
            self.note("done", id=id, effect=UNKNOWN, reason=result.stderr, code=result.returncode)
        else:
            self.note("done", id=id, **refusal(result.stderr), code=result.returncode)

    def stream(self, changes):
        """Returns the revisions that it made."""
        ids = [self.send("change", **each) for each in changes]
        lines = [line for each in changes for line in ("begin", *lines_of(**each), "commit")]
        result = self.run("rules", "apply", "-", *self.writing, lines=lines)
        verdicts = [line.partition(" ") for line in result.stdout.splitlines()]
        for id, (word, _, rest) in zip(ids, verdicts):
            effect = UNKNOWN if word == "unknown" else APPLIED
            self.note("done", id=id, **refusal(rest) if word == "refused" else dict(effect=effect, revision=int(rest or 0)))
            if word == "ok":
                self.note_wait(id, result)
        self.note("stream", sent=len(ids), verdicts=[word for word, *_ in verdicts], code=result.returncode, reason=result.stderr)
        return [int(rest) for word, _, rest in verdicts if word == "ok"]

    def compare(self, request):
        id = self.send("diff", **request)
        result = self.run("rules", "diff", "-", "--json", *self.timed, "--table", self.table, lines=lines_of(**request))
        if not result.stdout.endswith("\n"):
            return self.note("done", id=id, effect=UNKNOWN, reason=result.stderr)
        said = json.loads(result.stdout)
        self.note("done", id=id, effect=APPLIED, revision=said["revision"], answer=numbers_in(said["edits"]))

    def read(self, op, request):
        of_table = [*self.timed, "--table", self.table]
        words, value_of = {
            "revision": (["rules", "revision", *of_table], lambda out: {"revision": int(out)}),
            "list": (["rules", "list", *of_table], lambda out: {"answer": digest_of(out.splitlines())}),
            "lookup": (["rules", "lookup", "-v", *packet_text(request.get("value", 0)).split(), *of_table],
                       lambda out: {"answer": out.strip()}),
            "counters": (["rules", "counters", "--json", *of_table], counts_in),
            "tables": (["tables", "list", "--json", *self.timed],
                       lambda out: {"answer": {each["name"]: [each["revision"], each["rules"]] for each in json.loads(out)["tables"]}}),
            "get": (["settings", "get", os.environ["SETTING"], *self.way], lambda out: {"answer": int(out)}),
            "set": (["settings", "set", os.environ["SETTING"], request.get("value"), *self.way], lambda out: {}),
        }[op]
        id, result = self.send(op, **request), self.run(*words)
        if result.returncode:
            self.note("done", id=id, effect=UNKNOWN, reason=result.stderr)
        else:
            self.note("done", id=id, effect=APPLIED, **value_of(result.stdout))

    def ask(self, card, **fixed):
        op, request = self.draw(card)
        request |= fixed
        if card in ("edit", "stream") and random.random() < 0.5:
            said = self.run("rules", "revision", *self.timed, "--table", self.table).stdout
            self.revision = int(said) if said else None
        if card == "edit":
            text = self.edit()
            before, action, after = re.split(r" action (\d+)", text)
            condition = [] if (since := self.since()) is None else ["--if-unchanged-since", since]
            self.write("change", {"lines": [text], "since": since}, "rules", *(before + after).split(" ", 2), "--action", action, *condition)
        elif card in ("stream", "large"):
            self.stream([request] if card == "large" else [self.change() for _ in range(random.randrange(1, 40))])
        elif op in ("load", "rollback"):
            words = ["-"] if op == "load" else ["--allow-empty"] * request["allow_empty"]
            self.write(op, request, "rules", op, *words, lines=lines_of(**request))
        elif op in ("create", "delete"):
            self.write(op, request, "tables", op, self.table, *["--quota", QUOTAS.get(self.table)] * (op == "create" and self.table in QUOTAS))
        elif op == "diff":
            self.compare(request)
        else:
            self.read(op, request)


def table_for(card):
    return random.choice(PASSING) if card in ("create", "delete") else None


def command(host, cards, rate):
    time.sleep(random.random() * 2 / rate)
    Command(host, table_for(card := next(cards))).ask(card)


def unlucky_command(host, cards):
    """A command that loses its answer, or is killed. What a remote one has sent may arrive long after that."""
    card, loses_answers = next(cards), not host and random.random() < 0.1
    relay = None if host else unreliable(servers()[0], random.randrange(2, 10), loses_answers)
    life = None if loses_answers else random.uniform(0.005, 0.08 if host else 0.3)
    with suppress(subprocess.TimeoutExpired):
        Command(host, table_for(card), [relay.address] if relay else [], life).ask(card)
    time.sleep(0.3)
    if relay:
        relay.release()
        time.sleep(0.3)
        relay.close()


def tour():
    """Makes the rarer requests once, so that the shortest run has them."""
    remote = lambda table: Command(None, table, timeout=60)
    for card, table in [("create", LASTING[1]), *(("load", name) for name in LASTING), ("set", None), ("get", None)]:
        remote(table).ask(card)
    (caller := remote(LASTING[1])).stream([caller.large_change("insert")])
    for card in "create", "load":
        remote(PASSING[0]).ask(card)
    remote(PASSING[1]).ask("create")
    for fillers in 10, 1000:  # within its quota, and then past it
        remote(PASSING[1]).ask("load", bulk=["", MANY, fillers, ""])
    for allow_empty in False, True:
        remote(PASSING[0]).ask("rollback", allow_empty=allow_empty)
    for card in "load", "load", "rollback", "list", "diff", "delete", "revision", "create", "load", "tables":
        remote(PASSING[0]).ask(card)


def watch(host):
    """Follows a table for a while, with `rules watch` or the Python client."""
    caller, end = Caller(host, interface="watch"), time.monotonic() + random.uniform(5, 30)

    def goes_on(revision, kind, ms, author, edits):
        caller.note("seen", revision=revision, kind=kind, ms=ms, author=author, count=len(edits), edits=edits[:20])
        return time.monotonic() < end

    id = caller.send("watch")
    if not host and random.random() < 0.5:
        try:
            with gracetree.Client(servers(), "admin", caller.table) as client:
                all(goes_on(each.revision, each.kind, each.time_ms, each.author, each.edits) for each in client.watch())
        except gracetree.Error as error:
            caller.note("done", id=id, effect=UNKNOWN, reason=str(error))
    else:
        words = ["gracetree", "rules", "watch", "--json", "--table", caller.table, *way_to(host)]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            events = map(json.loads, process.stdout)
            if all(goes_on(each["revision"], each["kind"], time_value(each["time"]), each["author"], each["edits"]) for each in events):
                process.kill()
            elif process.wait() in (1, 2):
                caller.note("done", id=id, effect=UNKNOWN, reason=process.stderr.read())
            else:
                caller.note("crash", what=words, code=process.returncode)
    time.sleep(0.2)
