"""The calls of the remote API."""
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import grpc

from .link import Link, message, value_of
from .values import Count, Counters, Event, Listing, Receipt, Table, Waited

CHANGES_IN_MESSAGE = 256
PACKETS_IN_CALL = 4096
PIECE_BYTES = 1 << 20


class Client:
    """Reads and changes one table, through the first of the servers that answers. It is for one thread at a time.

    `credentials` is a folder from `gracetree certificates client`. `timeout` is in seconds, for each wait.
    """

    def __init__(self, servers: str | Sequence[str], credentials: str | Path, table: str = "main", author: str = "",
                 timeout: float = 10) -> None:
        if not servers or not table:
            raise ValueError("a client needs a server and a table")
        addresses = [each.strip() for each in servers.split(",")] if isinstance(servers, str) else servers
        self._link = Link(addresses, Path(credentials), table, author, timeout)

    def close(self) -> None:
        self._link.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def change(self, *edits: str, if_revision: int | None = None, emergency: bool = False) -> Receipt:
        """Makes the edits as one change."""
        return self._apply([{"edits": edits, "if_revision": if_revision, "emergency": emergency}])[0]

    def apply(self, changes: Iterable[str | Sequence[str]]) -> list[Receipt]:
        """Makes many changes in order, without waiting for each. A change is one edit, or a list of them."""
        listed = list(changes)
        if isinstance(changes, str) or any(isinstance(each, str) and each.strip().lower() == "begin" for each in listed):
            raise ValueError("give a list of changes, with the edits of one change as a list and not after `begin`")
        return self._apply([{"edits": [each] if isinstance(each, str) else each} for each in listed])

    def load(self, rules: str | Iterable[str], *, step: int = 1, if_revision: int | None = None,
             dry_run: bool = False, allow_empty: bool = False) -> Receipt:
        """Makes the table hold exactly the rules of a rule file's text, or of its lines."""
        lines = [rules] if isinstance(rules, str) else (line.rstrip("\r\n") for line in rules)
        text = "\n".join(lines).encode() + b"\n"
        options = {"step": step, "if_revision": if_revision, "dry_run": dry_run, "allow_empty": allow_empty}

        def attempt(scope: dict[str, Any]) -> list[Any]:
            pieces = [message("LoadPiece", text=text[start:start + PIECE_BYTES], last=start + PIECE_BYTES >= len(text),
                              options={**options, "scope": scope} if start == 0 else None)
                      for start in range(0, len(text), PIECE_BYTES)]
            return [self._link.call("Load", iter(pieces)).receipt]
        return self._link.send(attempt)[0]

    def roll_back(self, if_revision: int | None = None) -> Receipt:
        return self._link.send(lambda scope: [
            self._link.call("RollBack", message("RollBackRequest", scope=scope, if_revision=if_revision))])[0]

    def wait(self, position: int, healthy: bool = False) -> Waited:
        """Waits until a change is in force, or with `healthy` as `--wait-healthy` does."""
        return value_of(Waited, self._ask("Wait", "WaitRequest", position=position, healthy=healthy))

    def list_rules(self) -> Listing:
        pieces = self._link.ask(lambda: list(self._link.call("List", message("Scope", **self._link.scope))))
        lines = b"".join(piece.text for piece in pieces).decode().split("\n")
        return Listing(pieces[-1].revision, [line for line in lines if line and not line.startswith("#")])

    def look_up(self, *packets: str) -> list[int]:
        """The number of each packet's rule, or 0."""
        numbers: list[int] = []
        for start in range(0, len(packets), PACKETS_IN_CALL):
            some = [{"text": text} for text in packets[start:start + PACKETS_IN_CALL]]
            numbers += self._ask("LookUp", "LookUpRequest", packets=some).numbers
        return numbers

    def watch(self, after_revision: int | None = None) -> Iterator[Event]:
        """Each change after the revision, or after this call, with no gap or repeat through a change of server."""
        request = message("WatchRequest", scope=self._link.scope, after_revision=after_revision)

        def begin() -> Any:
            stream = self._link.call("Watch", request)
            first = next(stream)
            request.after_revision, request.table_id = first.revision, first.table_id
            return stream

        def events(stream: Any) -> Iterator[Event]:
            while True:
                try:
                    for watched in stream:
                        request.after_revision = watched.revision
                        yield from (value_of(Event, event) for event in watched.events)
                except grpc.RpcError:
                    pass  # If the cause lasts, begin() meets it too.
                finally:
                    stream.cancel()
                stream = self._link.ask(begin)
        return events(self._link.ask(begin))

    def counters(self) -> Counters:
        answer = self._ask("ReadCounters")
        return Counters([value_of(Count, count) for count in answer.rules], list(answer.missing_hosts))

    def tables(self) -> list[Table]:
        return [value_of(Table, table) for table in self._ask("ListTables").tables]

    def create_table(self, name: str) -> Receipt:
        return self._change_tables("CreateTable", name)

    def delete_table(self, name: str) -> Receipt:
        return self._change_tables("DeleteTable", name)

    def _ask(self, method: str, kind: str = "", **fields: Any) -> Any:
        request = message(kind, scope=self._link.scope, **fields) if kind else message("Scope", **self._link.scope)
        return self._link.ask(lambda: self._link.call(method, request))

    def _apply(self, changes: list[dict[str, Any]]) -> list[Receipt]:
        def attempt(scope: dict[str, Any]) -> Any:
            batches = [message("Changes", scope=scope if start == 0 else None,
                               changes=changes[start:start + CHANGES_IN_MESSAGE])
                       for start in range(0, len(changes), CHANGES_IN_MESSAGE)]
            return (receipt for some in self._link.call("Apply", iter(batches)) for receipt in some.receipts)
        return self._link.send(attempt, len(changes))

    def _change_tables(self, method: str, name: str) -> Receipt:
        return self._link.send(lambda scope: [self._link.call(method, message("Scope", **{**scope, "table": name}))],
                               own_table=False)[0]
