"""The calls of the remote API."""
import contextlib
import itertools
import json
import os
import queue
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal, TypeVar

import grpc

from .backups import receive_backup
from .link import Link, ends_watch, message, value_of
from .sets import Sets
from .values import Coordinator
from .values import (BackupEnd, ClusterEvent, Count, Counters, Difference, Error, Event, Host, Listing, Member, PastChange, Receipt,
                     Rollout, RolloutSide, Table, Upgrade, Waited)

T = TypeVar("T")
Side = Literal["stable", "staged"]

PACKETS_IN_CALL = 4096
PIECE_BYTES = 1 << 20
BATCH_BYTES = 64 << 10
MOST_CHANGE_BYTES = 62 << 20  # A message has 64 MiB.
NO_QUOTA = (1 << 64) - 1
TOO_LARGE = Receipt("refused", reason="the change's record is too long; make it in parts")

KEYWORD = re.compile(r"\ufeff?\s*(begin|commit)\b", re.IGNORECASE)
COMMENTED = re.compile(r'(?:[^"#]|"(?:[^"\\]|\\.)*")*#')


def is_pipe(source: Any) -> bool:
    """Not every file is an io.IOBase, and fileinput has only a descriptor, while it is being read."""
    with contextlib.suppress(AttributeError, OSError, ValueError):
        if not source.seekable():
            return True
    try:
        return not stat.S_ISREG(os.fstat(source.fileno()).st_mode)
    except (AttributeError, OSError, ValueError):
        return False


def was_split_inside_a_line(source: Any, lines: Sequence[str]) -> bool:
    """Python ends a line at any carriage return. The rule is that of the commands, in docs/reference/rule-syntax.md."""
    seen = getattr(source, "newlines", None) or ()
    ends = {seen} if isinstance(seen, str) else set(seen)
    ends |= {line[-1:] for line in lines} if not ends else set()
    if "\r" in ends and ends & {"\n", "\r\n"}:
        return True
    return seen == "\r" and any(line.startswith((" ", "\t")) and line.strip()[:1] not in "#" for line in lines[1:])


def whole_lines(source: Iterable[T]) -> list[T]:
    """Half a line may mean something else than the whole. A pipe whose writer died may end inside one, too."""
    lines = []
    for line in source:
        lines.append(line)
        if not hasattr(source, "readline") or not isinstance(line, str) or line.endswith(("\n", "\r")):
            continue
        if line.strip() and not COMMENTED.match(line) and is_pipe(source):
            raise Error("the pipe ended inside its last line, which may be cut short; end the last line too")
    if was_split_inside_a_line(source, [line for line in lines if isinstance(line, str)]):
        raise Error("a carriage return stands inside a line, as when a script builds lines from a file with CRLF ends; "
                    "remove it, or end every line in the same way")
    return lines


def rule_file(rules: str | Iterable[str]) -> bytes:
    lines = [rules] if isinstance(rules, str) else (line.rstrip("\r\n") for line in whole_lines(rules))
    return "\n".join(lines).encode() or b"\n"


def in_pieces(text: bytes, options: dict[str, Any]) -> list[dict[str, Any]]:
    """The fields of each LoadPiece."""
    return [{"text": text[start:start + PIECE_BYTES], "last": start + PIECE_BYTES >= len(text),
             "options": options if start == 0 else None} for start in range(0, len(text), PIECE_BYTES)]


def with_condition(edit: str, revision: int) -> str:
    """The condition is in the text, so that a server which does not know it refuses the edit."""
    end = comment.end() - 1 if (comment := COMMENTED.match(edit)) else len(edit)
    return f"{edit[:end].rstrip()} if-unchanged-since {revision:d} {edit[end:]}"


def in_batches(changes: Iterable[Any]) -> list[Any]:
    batches: list[Any] = []
    size = BATCH_BYTES
    for change in changes:
        if size >= BATCH_BYTES:
            batches.append(message("Changes"))
            size = 0
        batches[-1].changes.append(change)
        size += change.ByteSize() + 2
    return batches


def upgrade_of(answer: Any) -> Upgrade:
    return Upgrade(answer.level, answer.finished, answer.advice, [value_of(Member, member) for member in answer.members])


class Client:
    """Reads and changes one table, through the first of the servers that answers. It is for one thread at a time.

    `credentials` is a folder from `gracetree certificates client`. `timeout` is in seconds, for each wait.
    The client is bound to the table that has the name when it is first used. Once that table is deleted, changes are
    refused as `no_table` and reads raise Error. A later table of the name needs a new client.
    """

    def __init__(self, servers: str | Sequence[str], credentials: str | Path, table: str = "main", author: str = "",
                 timeout: float = 10) -> None:
        if not servers or not table:
            raise ValueError("a client needs a server and a table")
        addresses = [each.strip() for each in servers.split(",")] if isinstance(servers, str) else servers
        self._link = Link(addresses, Path(credentials), table, author, timeout)
        self.sets = Sets(self._link, lambda steps: self._switch(steps, own_table=False), rule_file)

    def close(self) -> None:
        self._link.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def change(self, *edits: str, if_revision: int | None = None, if_unchanged_since: int | None = None,
               emergency: bool = False) -> Receipt:
        """Makes the edits as one change.

        With `if_unchanged_since`, it is refused if a change after that revision has touched any of the edits' rules.
        """
        if if_unchanged_since is not None:
            edits = tuple(with_condition(edit, if_unchanged_since) for edit in edits)
        return self._apply([{"edits": edits, "if_revision": if_revision, "emergency": emergency}])[0]

    def apply(self, changes: Iterable[str | Sequence[str]]) -> list[Receipt]:
        """Makes many changes in order, without waiting for each. A change is one edit, or a list of them.

        An edit may be a line of a file. A blank line or a comment by itself is a change that does nothing.
        """
        listed = whole_lines(changes)
        if isinstance(changes, str) or any(isinstance(each, str) and KEYWORD.match(each) for each in listed):
            raise ValueError("give a list of changes, with the edits of one change as a list and not after `begin`")
        return self._apply([{"edits": [each] if isinstance(each, str) else each, "skip_blanks": True} for each in listed])

    def load(self, rules: str | Iterable[str], *, step: int = 1, if_revision: int | None = None,
             dry_run: bool = False, allow_empty: bool = False, rule_bytes: int = 64, stage: str | None = None) -> Receipt:
        """Makes the table hold exactly the rules of a rule file's text, or of its lines.

        With a selector as `stage`, it begins a rollout, and only the selected hosts switch.
        """
        text = rule_file(rules)
        options = {"step": step, "if_revision": if_revision, "dry_run": dry_run, "allow_empty": allow_empty, "rule_bytes": rule_bytes}

        def steps(scope: dict[str, Any]) -> list[dict[str, Any]]:
            first, *rest = [{"piece": piece} for piece in in_pieces(text, {**options, "scope": scope})]
            return [first if stage is None else {"stage": {"selector": stage, **first}}, *rest]
        return self._switch(steps)

    def rollout_status(self) -> Rollout:
        """Asks every host which side of the table's rollout it serves."""
        answer = self._ask("GetRollout")
        self._link.bind(answer)
        stable, staged = (RolloutSide(side.rules, list(side.hosts), [value_of(Count, count) for count in side.counters])
                          for side in (answer.stable, answer.staged))
        return Rollout(answer.in_progress, answer.revision, answer.staged_at, list(answer.selectors), stable, staged,
                       list(answer.missing_hosts))

    def widen_rollout(self, selector: str, *, if_revision: int | None = None) -> Receipt:
        """Adds the selected hosts to the staged side."""
        return self._step_rollout(widen=selector, if_revision=if_revision)

    def promote_rollout(self, *, if_revision: int | None = None) -> Receipt:
        return self._step_rollout(promote=True, if_revision=if_revision)

    def abort_rollout(self, *, if_revision: int | None = None) -> Receipt:
        return self._step_rollout(abort=True, if_revision=if_revision)

    def diff(self, rules: str | Iterable[str], *, step: int = 1) -> Difference:
        """The edits that would make the table equal to a rule file's text, or to its lines. It changes nothing."""
        text = rule_file(rules)

        def attempt() -> list[Any]:
            pieces = [message("LoadPiece", **each) for each in in_pieces(text, {"step": step, "scope": self._link.scope})]
            with self._link.uploading(pieces), self._link.stream("Diff", iter(pieces)) as answers:
                return list(answers)
        return Difference(*self._lines_in(self._link.ask(attempt)))

    def roll_back(self, if_revision: int | None = None, *, allow_empty: bool = False) -> Receipt:
        """Returns to the table from before the last load. If that leaves no rule, it needs `allow_empty`."""
        options = {"if_revision": if_revision, "allow_empty": allow_empty}
        return self._switch(lambda scope: [{"roll_back": {**options, "scope": scope}}])

    def wait(self, position: int, healthy: bool = False, allowance: float = 0) -> Waited:
        """Waits until a change is in force, or with `healthy` as `--wait-healthy` does. `allowance` is `--allowance`."""
        return value_of(Waited, self._ask("Wait", "WaitRequest", position=position, healthy=healthy, allowance_ms=round(1000 * allowance)))

    def list_rules(self, *, words: bool = False, side: Side | None = None) -> Listing:
        """With `words`, the rules are as `rules list --words` prints them. With no `side`, it is that of the server's host."""
        form = {"in_words": words, "side": side.upper() if side else None}
        pieces = self._link.ask(lambda: list(self._link.call("List", message("Scope", **self._link.scope, **form))))
        return Listing(*self._lines_in(pieces))

    def history(self, number: int | None = None, *, since_ms: int | None = None) -> list[PastChange]:
        """The table's earlier changes, or those of the rules with one number, oldest first. Times count from 1970."""
        request = message("HistoryRequest", scope=self._link.scope, number=number, since_ms=since_ms)
        pieces = self._link.ask(lambda: list(self._link.call("History", request)))
        self._link.bind(pieces[-1])
        return [value_of(PastChange, change) for piece in pieces for change in piece.changes]

    def list_rules_at(self, *, revision: int | None = None, time_ms: int | None = None, words: bool = False,
                      side: Side = "stable") -> Listing:
        """The rules as they were at a revision or a time."""
        if (revision is None) == (time_ms is None):
            raise ValueError("give either a revision or a time")
        scope = {**self._link.scope, "in_words": words, "side": side.upper()}
        request = message("ListAtRequest", scope=scope, revision=revision, time_ms=time_ms)
        return Listing(*self._lines_in(self._link.ask(lambda: list(self._link.call("ListAt", request)))))

    def events(self, *, since_ms: int | None = None) -> list[ClusterEvent]:
        """The earlier changes of the cluster's tables, settings and hosts, oldest first."""
        return [value_of(ClusterEvent, event) for event in self._ask("ListEvents", "HistoryRequest", since_ms=since_ms).events]

    def revert(self, revision: int) -> Receipt:
        """Undoes one earlier change. It is refused as `changed` if a later one has touched the same rules."""
        undo = self._ask("PlanUndo", "UndoRequest", revision=revision)
        self._link.bind(undo)
        if undo.conflict:
            return Receipt("refused", "changed", reason=undo.conflict)
        if not undo.HasField("revision_to_load"):
            return self.change(*undo.edits)
        rules = self.list_rules_at(revision=undo.revision_to_load).rules
        return self.load(rules, if_revision=revision, allow_empty=True, rule_bytes=undo.rule_bytes)

    def look_up(self, *packets: str) -> list[int]:
        """The number of each packet's rule, or 0."""
        numbers: list[int] = []
        for start in range(0, len(packets), PACKETS_IN_CALL):
            some = [{"text": text} for text in packets[start:start + PACKETS_IN_CALL]]
            numbers += self._ask_current("LookUp", message("LookUpRequest", scope=self._link.scope, packets=some)).numbers
        return numbers

    def watch(self, after_revision: int | None = None) -> Iterator[Event]:
        """Each change after the revision, or after this call, with no gap or repeat through a change of server.

        Raises Error once no server has the next change or the table is deleted, and Unavailable if no server's host
        gets changes.
        """
        request = message("WatchRequest", scope=self._link.scope, after_revision=after_revision)

        def begin() -> Any:
            stream = self._link.call("Watch", request)
            first = next(stream)
            request.after_revision, request.after_time_ms, request.table_id = first.revision, first.time_ms, first.table_id
            self._link.use_table(first.table_id)
            return stream

        def resume() -> tuple[Any, list[Any]]:
            """The first message comes before the server has looked for changes, so only the second shows success."""
            stream = begin()
            return stream, [next(stream)]

        def events(stream: Any, taken: list[Any]) -> Iterator[Event]:
            while True:
                try:
                    for watched in itertools.chain(taken, stream):
                        request.after_revision, request.after_time_ms = watched.revision, watched.time_ms
                        yield from (value_of(Event, event) for event in watched.events)
                except grpc.RpcError as failure:
                    if ends_watch(failure):
                        raise Error(failure.details()) from None
                    if failure.code() == grpc.StatusCode.UNAVAILABLE:
                        self._link.move()
                finally:
                    stream.cancel()
                stream, taken = self._link.ask(resume)
        return events(self._link.ask(begin), [])

    def counters(self) -> Counters:
        answer = self._ask_current("ReadCounters", message("Scope", **self._link.scope))
        return Counters([value_of(Count, count) for count in answer.rules], list(answer.missing_hosts))

    def tables(self) -> list[Table]:
        listed = self._ask("ListTables").tables
        for table in listed:
            if table.name == self._link.scope["table"]:  # Its revision may come back as `if_revision`.
                self._link.scope.setdefault("table_id", table.id)
        return [value_of(Table, table) for table in listed]

    def create_table(self, name: str, *, quota_bytes: int | None = None, on: str | None = None) -> Receipt:
        """With a selector in `on`, only those hosts hold the table."""
        if quota_bytes is None and on is None:
            receipt = self._change_tables("create_table", name)
        else:
            receipt = self._change_tables("set_table", name, create=True, quota_bytes=quota_bytes, placed_on=on)
        if receipt and name == self._link.scope["table"] and not self._link.has_used_table:
            self._link.scope.pop("table_id", None)  # It had only seen the earlier table in a list.
        return receipt

    def set_table(self, name: str, *, quota_bytes: int | None) -> Receipt:
        """Gives a table a quota, or with None removes it. A quota below the table's size is refused."""
        return self._change_tables("set_table", name, quota_bytes=NO_QUOTA if quota_bytes is None else quota_bytes)

    def place_table(self, name: str, on: str) -> Receipt:
        """Moves a table to the hosts that the selector picks, and returns once they hold it."""
        return self._change_tables("set_table", name, placed_on=on)

    def delete_table(self, name: str) -> Receipt:
        return self._change_tables("delete_table", name)

    def status(self) -> dict[str, Any]:
        """What `gracetree status --json` prints on a server's host. It works without a root."""
        request = message("StatusRequest", scope=self._link.scope, json=True)
        status: dict[str, Any] = json.loads(self._ask_current("GetStatus", request).text)
        return status

    def hosts(self) -> list[Host]:
        return [value_of(Host, host) for host in self._ask("ListHosts").hosts]

    def label_host(self, name: str, *changes: str) -> Receipt:
        """Each change is "KEY=VALUE", or "KEY-" to remove a label. For administrators."""
        return self._change_tables("label_host", "main", host=name, changes=changes)

    def set_host_address(self, name: str, address: str) -> None:
        """As `gracetree host set-address`. After Unavailable the address may have been logged, so call it again."""
        self._ask("SetHostAddress", "HostAddress", name=name, address=address)

    def upgrade_status(self) -> Upgrade:
        return upgrade_of(self._ask("GetUpgrade"))

    def finish_upgrade(self) -> Upgrade:
        """As `gracetree upgrade finish`, after which no member can go back. It may be repeated, also after Unavailable,
        which here leaves open whether the level was raised."""
        return upgrade_of(self._ask("FinishUpgrade"))

    def back_up(self, folder: str | os.PathLike[str]) -> BackupEnd:
        """As `gracetree backup create`, into a folder that is new or empty. It gets the whole backup or nothing."""
        return receive_backup(self._link, Path(folder))

    def coordinators(self) -> list[Coordinator]:
        return [value_of(Coordinator, each) for each in self._ask("ListCoordinators").coordinators]

    def add_coordinator(self, name: str, address: str, port: int = 0, site: str = "") -> dict[str, str]:
        """As `gracetree coordinators add`, through a server that has ca.key. Gives the newcomer's files by their paths."""
        files = self._ask("AddCoordinator", "AddCoordinatorRequest", name=name, address=address, port=port, site=site)
        return {path: text if isinstance(text, str) else text.decode() for path, text in files.contents.items()}

    def remove_coordinators(self, *names: str) -> None:
        """As `gracetree coordinators remove`. The call may be repeated."""
        self._ask("RemoveCoordinators", "CoordinatorNames", names=names)

    def hand_over(self, successor: str = "") -> str:
        """Moves the root to that coordinator, or to any other, and returns the new root's name. For administrators."""
        return str(self._ask("HandOver", "HandOverRequest", successor=successor).root)

    def _lines_in(self, pieces: list[Any]) -> tuple[int, list[str]]:
        """The revision, and the lines that are not comments."""
        self._link.bind(pieces[-1])
        lines = b"".join(piece.text for piece in pieces).decode().split("\n")
        return pieces[-1].revision, [line for line in lines if line and not line.startswith("#")]

    def _ask(self, method: str, kind: str = "", **fields: Any) -> Any:
        request = message(kind, scope=self._link.scope, **fields) if kind else message("Scope", **self._link.scope)
        return self._link.ask(lambda: self._link.call(method, request))

    def _ask_current(self, method: str, request: Any) -> Any:
        """A host that gets no changes answers only if no other server's host does better."""
        scope = getattr(request, "scope", request)
        servers, tries = len(self._link.targets), itertools.count(1)

        def attempt() -> Any:
            scope.only_if_current = servers > 1 and next(tries) <= servers
            with self._link.uploading([request]):
                return self._link.call(method, request)
        answer = self._link.ask(attempt, rounds=min(servers, 2))
        if hasattr(answer, "table_id"):
            self._link.bind(answer)
        return answer

    def _apply(self, given: list[dict[str, Any]]) -> list[Receipt]:
        changes = [message("Change", **each) for each in given]
        fits = [change.ByteSize() <= MOST_CHANGE_BYTES for change in changes]
        sent = list(itertools.compress(changes, fits))

        def attempt(scope: dict[str, Any], take: Callable[[Any], None], first: int) -> None:
            batches = in_batches(sent[first:])
            batches[0].scope.CopyFrom(message("Scope", **scope))
            with self._link.uploading(batches), self._link.stream("Apply", iter(batches)) as answers:
                for answer in answers:
                    for receipt in answer.receipts:
                        take(receipt)
        receipts = iter(self._link.send(attempt, len(sent)))
        return [next(receipts) if is_sent else TOO_LARGE for is_sent in fits]

    def _switch(self, steps: Callable[[dict[str, Any]], list[dict[str, Any]]], own_table: bool = True) -> Receipt:
        """Begins a change, and then shows the server that this caller still waits for it."""
        def attempt(scope: dict[str, Any], take: Callable[[Any], None], **_: int) -> None:
            opening = [message("SwitchRequest", **step) for step in steps(scope)]
            answers: queue.SimpleQueue[Any] = queue.SimpleQueue()
            with contextlib.ExitStack() as stack:
                stack.callback(answers.put, None)
                stack.enter_context(self._link.uploading(opening))
                requests = itertools.chain(opening, iter(answers.get, None))
                for reply in stack.enter_context(self._link.stream("Switch", requests)):
                    if reply.HasField("loaded"):
                        take(reply.loaded.receipt)
                    else:
                        answers.put(message("SwitchRequest", answer=reply.question))
        return self._link.send(attempt, own_table=own_table)[0]

    def _step_rollout(self, **step: Any) -> Receipt:
        return self._switch(lambda scope: [{"step_rollout": {"scope": scope, **step}}])

    def _change_tables(self, step: str, name: str, **settings: Any) -> Receipt:
        def steps(own: dict[str, Any]) -> list[dict[str, Any]]:
            scope = {**own, "table": name, "table_id": None}
            return [{step: {"scope": scope, **settings} if settings else scope}]
        return self._switch(steps, own_table=False)
