"""The calls for address sets, which a client has as `Client.sets`."""
from collections.abc import Callable, Iterable
from typing import Any

from .link import Link, message, value_of
from .values import AddressSet, PastSetChange, Receipt, SetListing

PIECE_BYTES = 1 << 20

Steps = Callable[[dict[str, Any]], list[dict[str, Any]]]


class Sets:
    """An entry is an address, a prefix or a range `A-B`. A receipt's revision is the set's."""

    def __init__(self, link: Link, switch: Callable[[Steps], Receipt], as_file: Callable[[str | Iterable[str]], bytes]) -> None:
        self._link, self._switch, self._as_file = link, switch, as_file

    def create(self, name: str, *, quota_bytes: int | None = None) -> Receipt:
        return self._change(name, kind="CREATE", quota_bytes=quota_bytes)

    def set_quota(self, name: str, quota_bytes: int | None) -> Receipt:
        """None removes the quota."""
        return self._change(name, kind="SET_QUOTA", quota_bytes=quota_bytes)

    def delete(self, name: str) -> Receipt:
        """It is refused as `set_in_use` while a rule names the set."""
        return self._change(name, kind="DELETE")

    def add(self, name: str, *entries: str) -> Receipt:
        return self.edit(name, add=entries)

    def remove(self, name: str, *entries: str) -> Receipt:
        """It is refused as `absent` if the set lacks one of the entries."""
        return self.edit(name, remove=entries)

    def edit(self, name: str, *, add: Iterable[str] = (), remove: Iterable[str] = (), if_revision: int | None = None,
             emergency: bool = False) -> Receipt:
        """Adds and removes entries as one change."""
        if isinstance(add, str) or isinstance(remove, str):
            raise ValueError("give a list of entries")
        return self._change(name, add=list(add), remove=list(remove), if_revision=if_revision, emergency=emergency)

    def sync(self, name: str, feed: str | bytes | Iterable[str], *, allow_empty: bool = False) -> Receipt:
        """Makes the set equal to a feed's text, or to its lines, as one change."""
        text = (feed or b"\n") if isinstance(feed, bytes) else self._as_file(feed)
        pieces = [{"piece": {"text": text[start:start + PIECE_BYTES], "last": start + PIECE_BYTES >= len(text)}}
                  for start in range(0, len(text), PIECE_BYTES)]
        return self._change(name, *pieces, kind="SYNC", allow_empty=allow_empty)

    def show(self, name: str, *, revision: int | None = None, time_ms: int | None = None) -> SetListing:
        """The set as it is, or as it was at a revision or a time."""
        pieces = self._read("ShowSet", name=name, revision=revision, time_ms=time_ms)
        return SetListing(pieces[-1].set.revision, [entry for piece in pieces for entry in piece.entries])

    def history(self, name: str, *, since_ms: int | None = None) -> list[PastSetChange]:
        """The earlier changes of the sets that have had the name, oldest first."""
        changes: list[PastSetChange] = []
        goes_on = False
        for piece in self._read("SetHistory", name=name, time_ms=since_ms):
            for part in piece.changes:
                if goes_on:
                    changes[-1].removed.extend(part.removed)
                    changes[-1].added.extend(part.added)
                else:
                    changes.append(value_of(PastSetChange, part))
                goes_on = part.goes_on
        return changes

    def _read(self, method: str, **fields: Any) -> list[Any]:
        request = message("SetRequest", scope=self._link.scope, **fields)
        return self._link.ask(lambda: [*self._link.call(method, request)])

    def _change(self, name: str, *pieces: dict[str, Any], **fields: Any) -> Receipt:
        return self._switch(lambda scope: [{"change_set": {"scope": scope, "name": name, **fields}}, *pieces])

    def list(self) -> list[AddressSet]:
        answer = self._link.ask(lambda: self._link.call("ListSets", message("Scope", **self._link.scope)))
        return [value_of(AddressSet, each) for each in answer.sets]
