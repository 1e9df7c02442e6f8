"""Works out from a run's record what every table held at each position. It shares no code with the product.

The witness gives the order of the changes that took effect. Each is traced to its request, or is an expiry, and the
model then makes it from that request alone. The judges in verdicts.py, reads.py and bounds.py fit the rest to that."""
import bisect
import itertools
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cache

from auditor.model import Change, Edit, Rejection
from history import modules
from history.model import Table, lines_of, parse
from history.record import APPLIED, NEVER, UNKNOWN

NO_TABLE = re.compile("no such table|there is no table|the table .* has been deleted")
EMPTY = Table(0)


@dataclass(slots=True)
class Client:
    name: str
    t: int
    host: str | None  # None for one that goes through the servers
    interface: str
    credentials: str = "admin"
    patience: int = 0  # how long it waits for room
    table_id: int | None = None  # of the table that it is bound to, if that is known


@dataclass(slots=True)
class Request:
    client: Client
    sent: int
    id: int
    op: str
    table: str
    condition: int | None = None
    since: int | None = None  # the if-unchanged-since of each of its `lines`
    allow_empty: bool = False  # for a rollback
    value: int | None = None  # a lookup's packet, or a setting
    done: int = NEVER
    effect: str = UNKNOWN
    outcome: int | None = None
    rejection: int = 0
    edit: int = 0
    revision: int | None = None
    position: int = 0
    discarded: int | None = None
    code: int | None = None  # a command's exit code
    reason: str = ""
    landed: int | None = None  # the index of its step
    missing: list = ()
    bulk: list | None = None
    lines: list = ()
    answer: object = None

    def content(self):
        return tuple(self.lines), self.bulk and tuple(self.bulk)

    def is_write(self):
        return self.op in ("load", "rollback", "create", "delete") or self.op == "change" and bool(self.lines)


@dataclass(slots=True)
class Step:
    """A record that took effect."""

    position: int
    tables: dict = field(repr=False)  # by name, afterwards
    kind: str = "create"
    before: Table | None = None  # the table that it changed
    after: Table | None = EMPTY
    request: Request | None = None
    entry: dict = field(default=None, repr=False)  # the witness's


class Floor:
    """The highest value that was known before a time."""

    def __init__(self, pairs=()):
        self.times, self.values = [], []
        for time, value in sorted(pairs):
            if not self.values or value > self.values[-1]:
                self.times.append(time), self.values.append(value)

    def before(self, time):
        return self.values[at - 1] if (at := bisect.bisect_left(self.times, time)) else 0


def edits_of(content, ms=0):
    return [parse(line).logged_at(ms) for line in lines_of(*content)]


# These are cached, since each forgery has the record replayed.
new_table = cache(Table)


@cache
def after_change(table, content, ms):
    """The next table and what the witness sees of each edit, or else None and the rejection with its edit."""
    change = table.judge(edits := edits_of(content, ms))
    if not isinstance(change, Change):
        return None, change
    seen = [[edit.number, rule.action, rule.version] if rule else [edit.number] for edit, rule in zip(edits, change.steps)]
    return table.edited(edits, change), seen


@cache
def after_expiry(table, keys):
    edits = [Edit("delete", number, {"match": match}) for number, match in keys]
    return table.edited(edits, table.judge(edits))


@cache
def after_switch(table, kind, content, ms):
    after = table.loaded(edits_of(content, ms), ms) if kind == "load" else table.before_load and table.rolled_back(ms)
    return after, after and after.sum_of_rules


class History:
    """Leaves in `broken` each promise with what broke it, and in `counts` how often each was tried."""

    def __init__(self, record):
        self.broken, self.counts = [], Counter()
        self.clients, self.requests, self.sections = {}, [], []
        self.own_tables, self.own_requests, self.own_records = frozenset(modules.joined("OWN_TABLES")), [], []
        self.seen = defaultdict(list)  # the other entries by kind, each with its client
        self.steps = [Step(0, {"main": EMPTY})]
        self.lives = {0: [0]}  # for each table's id, the step of each revision
        self.deaths = {}  # the step that deleted it
        self.by_tag, self.switches, self.by_author = {}, defaultdict(list), {}
        self.added_writes = modules.merged("WRITES")
        self.events, self.settings = record["events"], record["events"][0]
        for name, entries in record.items():
            if name != "witness":
                self.read_client(name, entries)
        self.is_whole = all(map(self.replay, self.read_witness(record["witness"])))
        own_ids = {version[0] for entry in record["witness"] if entry["k"] == "record"
                   for name, version in zip(entry["names"], entry["versions"]) if name in self.own_tables}
        self.sections = [each for each in self.sections if each["table_id"] not in own_ids]
        self.positions = [step.position for step in self.steps]
        self.find_bounds()

    def expect(self, holds, promise, *what):
        self.counts[promise] += 1
        if not holds:
            self.broken.append((promise, what))
        return holds

    def read_client(self, name, entries):
        client, mine = None, {}
        for entry in entries:
            fields = dict(entry)
            kind, time = fields.pop("k"), fields.pop("t")
            if kind == "client":
                client = self.clients[name] = Client(name, time, **fields)
            elif kind == "bound":
                client.table_id = entry["table_id"]
            elif kind == "send":
                r = mine[entry["id"]] = Request(client, time, **fields)
                (self.own_requests if r.table in self.own_tables else self.requests).append(r)
                if r.op == "change" and r.lines:
                    self.by_tag[name, parse(r.lines[0]).stated["action"]] = r
                elif r.op in self.added_writes:
                    self.by_author[name] = r
                elif r.is_write():
                    is_anonymous = client.interface == "command" and r.op in ("create", "delete")
                    self.switches["" if is_anonymous else name, r.op, r.table].append(r)
            elif kind == "done":
                r = mine[entry["id"]]
                self.expect(r.done == NEVER, "no second receipt", r)
                r.done = time
                for key, value in fields.items():
                    setattr(r, key, value)
                if not r.rejection and NO_TABLE.search(r.reason):
                    r.rejection = Rejection.NO_TABLE
            elif kind == "burst":
                self.sections.append({**entry, "client": client})
            elif kind == "left":
                self.sections[-1].update(fields)
            else:
                self.seen[kind].append({**entry, "client": client, "request": mine.get(entry.get("id"))})

    def read_witness(self, entries):
        """What it saw at each position, in order. After a restart it may see one again."""
        log, edits = {}, defaultdict(list)
        for entry in entries:
            if entry["k"] == "edit":
                edits[entry["position"]][entry["place"]:] = [entry["rule"]]
                continue
            entry = {**entry, "edits": edits.pop(entry["position"], [])}
            first = log.setdefault(entry["position"], entry)
            if first is not entry and not entry["interrupted"] and not first["interrupted"]:
                same = all(first[key] == entry.get(key) for key in first.keys() - {"t", "wall"})
                self.expect(same, "a replay is the same", first, entry)
        return [log[position] for position in sorted(log)]

    def replay(self, entry):
        """Adds the entry's step. False if the model cannot follow the witness."""
        tables, listed = self.steps[-1].tables, dict(zip(entry["names"], entry["versions"]))
        listed = {name: version for name, version in listed.items() if name not in self.own_tables}
        version_of = lambda table: table and [table.id, table.revision]
        changed = [name for name in tables.keys() | listed.keys() if version_of(tables.get(name)) != listed.get(name)]
        if not changed and (entry["interrupted"] or self.own_tables):
            self.own_records.append(entry)
            return True
        if not self.expect(len(changed) == 1, "a record changes one table", entry, tables):
            return False
        before = tables.get(name := changed[0])
        kind = "create" if not before else "delete" if name not in listed else entry.get("switch", "change" if entry["author"] else "expiry")
        step = Step(entry["position"], None, kind, before, None, None, entry)
        if kind != "expiry":
            r = step.request = self.request_of(entry, kind, name)
            if not self.expect(r and r.table == name and r.landed is None, "takes effect once", entry, r):
                return False
            r.landed = len(self.steps)
            if r.client.table_id is None and kind not in ("create", "delete"):
                r.client.table_id = before.id
        if kind == "delete":
            self.deaths[before.id] = len(self.steps)
        else:
            after = step.after = self.table_after(step, listed[name][0])
            if not after or not self.expect(version_of(after) == listed[name], "revision rises by one", entry, after):
                return False
            self.lives.setdefault(after.id, []).append(len(self.steps))
        step.tables = {key: table for key, table in (tables | {name: step.after}).items() if table}
        self.steps.append(step)
        return True

    def request_of(self, entry, kind, name):
        """A caller has at most one load, rollback, creation or deletion with no verdict.
        Of such commands that name no author, the earliest is taken."""
        if entry["author"] in self.by_author:
            return self.by_author[entry["author"]]
        if kind == "change":
            return self.by_tag.get((entry["author"], entry["edits"][0][1]))
        asked = self.switches[entry["author"], kind, name]
        return max(asked, key=lambda r: (r.position == entry["position"], r.effect == UNKNOWN, r.landed is None, -r.sent), default=None)

    def table_after(self, step, id):
        entry, before, r = step.entry, step.before, step.request
        if r and r.op in self.added_writes:
            return self.added_writes[r.op](self, step)
        if step.kind == "create":
            return self.expect(id > max(self.lives), "a table's id is new", entry) and new_table(id)
        if step.kind == "change":
            after, wanted = after_change(before, r.content(), entry["ms"])
            made = [each[:1] if each[3] else each[:3] for each in entry["edits"]]
            return self.expect(made == wanted, "a change's edits", r, made[:5], wanted[:5]) and after
        if step.kind == "expiry":
            rules = [(number, rule) for number, *rest in entry["edits"] for rule in before.rules_of(number)
                     if [rule.action, rule.version, True] == rest]
            entry["deadlines"] = due = [rule.until or NEVER for _, rule in rules]
            right = len(due) == len(entry["edits"]) and max(due) <= min(entry["ms"], entry["wall"])
            return self.expect(right, "only due rules expire", entry) and after_expiry(before, tuple((n, rule.match) for n, rule in rules))
        after, total = after_switch(before, step.kind, r.content(), entry["staged_ms"])
        return self.expect(total == entry["sum"], f"a {step.kind}'s table", entry, r) and after

    def index_at(self, position):
        return bisect.bisect_right(self.positions, position) - 1

    def index_of(self, r):
        """The last step that a request's verdict is known to follow."""
        if r.effect == APPLIED and r.table == "main" and not r.position and 0 < (r.revision or 0) < len(self.lives[0]):
            return self.lives[0][r.revision] if r.op in ("change", "revision") else 0
        return 0 if r.effect == UNKNOWN else r.landed or self.index_at(r.position)

    def revision_at(self, id, index):
        return bisect.bisect_right(self.lives[id], index) - 1

    def table_at(self, id, revision):
        return self.steps[self.lives[id][revision]].after

    def find_bounds(self):
        """What clients had been told at each time, and so which steps they may see later."""
        self.sent = list(itertools.accumulate((step.request.sent if step.request else 0 for step in self.steps), max))
        answered, passed = defaultdict(list), defaultdict(list)
        for r in self.requests:
            answered[r.client.host].append((r.done, self.index_of(r)))
        for each in self.seen["healthy"]:
            for host in set(self.settings["hosts"]) - (set(each["left_out"]) - {each["client"].host}):
                passed[host].append((each["t"], self.index_of(each["request"])))
        self.accepted = Floor(itertools.chain(*answered.values()))
        self.healthy = {host: Floor(passed[host]) for host in self.settings["hosts"]}
        self.on_host = defaultdict(Floor, {host: Floor(answered[host] + passed[host]) for host in self.settings["hosts"]})
        self.syncs = [r for r in self.requests if r.op == "sync" and r.effect == APPLIED]
        forced = [(each["t"], self.index_of(each["request"])) for each in self.seen["forced"]]
        forced += [(each["t"], self.index_at(each["in_force"])) for each in self.seen["progress"]]
        self.in_force = Floor(forced + [(r.done, self.index_of(r)) for r in self.syncs])

    def least(self, host, time):
        """The step that a host had by then, or with None any server's host."""
        has = min(self.on_host[each].before(time) for each in ([host] if host else self.settings["hosts"]))
        return max(has, self.in_force.before(time))

    def most(self, time):
        return bisect.bisect_right(self.sent, time) - 1

    def window(self, r):
        """The steps after which the request may have been judged. Some reads need not catch up first."""
        if r.position:
            return [self.steps[self.index_at(r.position - 1)]]
        may_lag = r.op in ("lookup", "counters") or r.op == "list" and r.client.interface == "library"
        return self.steps[self.least(r.client.host, r.sent) if may_lag else self.accepted.before(r.sent): self.most(r.done) + 1]

    def tables_met(self, r):
        """The states of the request's table in its window, with None where it had none."""
        steps, client = self.window(r), r.client
        tables = list(dict.fromkeys(step.tables.get(r.table) for step in steps))
        if r.op in ("create", "delete"):
            return tables
        # A lookup or a count on a host that lags does not bind a Python client.
        if client.table_id is not None and (client.interface != "python" or r.op not in ("lookup", "counters")):
            return [table if table and table.id == client.table_id else None for table in tables]
        life = range(self.least(None, client.t) + 1, self.most(r.done) + 1)
        deletions = [self.steps[at] for at in self.deaths.values() if at in life]
        return tables + [None] * (client.interface == "python" and any(each.request.table == r.table for each in deletions))
