"""A client's way to its servers, and its session. src/remote/link.hpp says why there is one."""
import contextlib
import dataclasses
import functools
import itertools
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf import descriptor_pb2, message_factory  # type: ignore

from .values import Error, Receipt, Unavailable

T = TypeVar("T")

# Generated code would suit only some releases of protobuf. This is `protoc --descriptor_set_out` of gracetree.proto.
API = descriptor_pb2.FileDescriptorSet.FromString(Path(__file__).with_name("api.binpb").read_bytes()).file[0]
MESSAGES = message_factory.GetMessages([API])
METHODS = {method.name: method for method in API.service[0].method}

MISTAKES = (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED)
OPTIONS: dict[str, Any] = {
    "max_receive_message_length": 64 << 20, "enable_http_proxy": 0, "enable_retries": 0,
    "keepalive_time_ms": 2000, "keepalive_timeout_ms": 2000, "http2.ping_timeout_ms": 2000,
    "http2.bdp_probe": 0, "http2.lookahead_bytes": 8 << 20,  # Such a probe is a ping, and could wait behind an upload.
    "http2.max_pings_without_data": 0, "min_reconnect_backoff_ms": 3000,
    "initial_reconnect_backoff_ms": 100, "max_reconnect_backoff_ms": 500, "use_local_subchannel_pool": 1}
CREDENTIAL_FILES = ("ca.crt", "client.key", "client.crt")
SHORT_UPLOAD_BYTES = 4096


def message(kind: str, **fields: Any) -> Any:
    return MESSAGES[f"{API.package}.{kind}"](**fields)


def value_of(kind: type[T], given: Any) -> T:
    """Fills a dataclass from the message's fields of the same names."""
    def field(name: str) -> Any:
        if given.DESCRIPTOR.fields_by_name[name].containing_oneof is not None and not given.HasField(name):
            return None
        value, enumeration = getattr(given, name), given.DESCRIPTOR.fields_by_name[name].enum_type
        if enumeration is not None:
            named = enumeration.values_by_number.get(value)
            return named.name.lower() if named is not None else str(value)
        return value if isinstance(value, (int, str)) else dict(value) if hasattr(value, "keys") else list(value)
    return kind(*(field(each.name) for each in dataclasses.fields(kind)))


def rejection_of(failure: Any) -> str | None:
    """Why a call failed, if it is known to have changed nothing but what its receipts say."""
    named = dict(failure.trailing_metadata() or ()).get("gracetree-rejection")
    if named is not None:
        return str(named).lower()
    if failure.code() == grpc.StatusCode.UNIMPLEMENTED:
        return "not_judged"
    return "malformed" if failure.code() in MISTAKES else None


def ends_watch(failure: Any) -> bool:
    """Whether a watch has ended for a reason that holds on every host."""
    return failure.code() == grpc.StatusCode.OUT_OF_RANGE and "gracetree-forgotten" not in dict(failure.trailing_metadata() or ())


def drain(stream: Any) -> None:
    with contextlib.suppress(grpc.RpcError, ValueError):  # The call is cancelled, or its channel closed.
        for _ in stream:
            pass


class Link:
    def __init__(self, servers: Sequence[str], credentials: Path, table: str, author: str, timeout: float) -> None:
        self._folder = credentials.absolute()
        self._files = self._read_credentials()
        self._files_read_at = time.monotonic()
        self._server_name = (self._folder / "server-name").read_text().strip()  # It names the cluster, so it stays.
        self.targets = [f"dns:///{server}" for server in servers]
        self._channels = [self._dial(target) for target in self.targets]
        self._timeout = timeout
        self._heard_at = 0.0
        self._session = 0
        self._has_unknown = False
        self.has_used_table = False
        self.scope: dict[str, Any] = {"table": table, "author": author, "timeout_ms": max(1, round(1000 * timeout))}

    def _read_credentials(self) -> list[bytes]:
        return [(self._folder / name).read_bytes() for name in CREDENTIAL_FILES]

    def _dial(self, target: str) -> Any:
        options = {**OPTIONS, "ssl_target_name_override": self._server_name}
        return grpc.secure_channel(target, grpc.ssl_channel_credentials(*self._files),
                                   [(f"grpc.{name}", value) for name, value in options.items()])

    def _follow_credentials(self, fresh: float = 1) -> bool:
        """Reads the folder unless that was done within `fresh` seconds. If it has changed, dials anew and says so."""
        if time.monotonic() < self._files_read_at + fresh:
            return False
        self._files_read_at = time.monotonic()
        try:
            files = self._read_credentials()
            if files == self._files:
                return False
            trial = ssl.create_default_context(cafile=self._folder / "ca.crt")
            trial.load_cert_chain(self._folder / "client.crt", self._folder / "client.key")
        except OSError:
            return False  # The folder is being written.
        self._files = files
        self.close()
        self._channels = [self._dial(target) for target in self.targets]
        self._heard_at = 0.0
        return True

    def bind(self, answer: Any) -> None:
        """The first answer that gives the table's id binds the client to that table."""
        if answer.HasField("table_id"):
            self.use_table(answer.table_id)

    def use_table(self, table_id: int) -> None:
        self.scope.setdefault("table_id", table_id)
        self.has_used_table = True

    def close(self) -> None:
        for channel in self._channels:
            channel.close()

    def call(self, name: str, request: Any) -> Any:
        """Calls the present server."""
        method = METHODS[name]
        shape = "_".join("stream" if each else "unary" for each in (method.client_streaming, method.server_streaming))
        return getattr(self._channels[0], shape)(
            f"/{API.package}.Rules/{name}", lambda each: each.SerializeToString(),
            MESSAGES[method.output_type[1:]].FromString)(request)

    @contextlib.contextmanager
    def stream(self, name: str, request: Any) -> Iterator[Any]:
        """Gives a call's answers. The call ends with the block, so that an interrupted caller's work ends too."""
        answers = self.call(name, request)
        try:
            yield answers
        finally:
            answers.cancel()

    @contextlib.contextmanager
    def uploading(self, messages: Iterable[Any]) -> Iterator[None]:
        """Keeps a slow upload from being taken for a dead server. src/remote/connection.hpp says how."""
        if sum(each.ByteSize() for each in messages) <= SHORT_UPLOAD_BYTES:
            yield
            return
        with self.stream("Heartbeat", message("Beat")) as beats:
            threading.Thread(target=drain, args=(beats,), daemon=True).start()
            yield

    def move(self) -> None:
        self.targets.append(self.targets.pop(0))
        self._channels.append(self._channels.pop(0))
        self._heard_at = 0.0

    def ask(self, attempt: Callable[[], T], rounds: int = 1) -> T:
        """Makes a call that may be repeated, on one server after another, and on each at least `rounds` times."""
        deadline = time.monotonic() + self._timeout
        tries = itertools.count(1)
        too_old: dict[str, str] = {}  # What the servers that have forgotten a watch's next change say.
        while True:
            self._follow_credentials()
            try:
                return attempt()
            except grpc.RpcError as failure:
                if failure.code() == grpc.StatusCode.UNAUTHENTICATED and self._follow_credentials(fresh=0):
                    continue
                if failure.code() in MISTAKES or ends_watch(failure):
                    raise Error(failure.details()) from None
                if failure.code() == grpc.StatusCode.OUT_OF_RANGE:
                    too_old[self.targets[0]] = failure.details()
                    if too_old.keys() == set(self.targets):
                        raise Error(failure.details()) from None
                else:
                    # The old channel would connect again in the background, which stalls while no call waits for it.
                    self._channels[0].close()
                    self._channels[0] = self._dial(self.targets[0])
                self.move()
                rounds_made, rest = divmod(next(tries), len(self._channels))
                if rest == 0:
                    if rounds_made >= rounds and time.monotonic() >= deadline:
                        raise (Error(too_old.popitem()[1]) if too_old else Unavailable(failure.details())) from None
                    time.sleep(0.1)

    def _begin(self, own_table: bool) -> bool:
        """Starts a session, and returns whether the table exists."""
        ending = message("Scope", **self.scope, session=self._session if self._has_unknown else 0)
        if not own_table:
            ending.ClearField("table")
        begun = self.ask(lambda: self.call("Begin", ending))
        self._session, self._has_unknown = begun.id, False
        self.bind(begun)
        return not begun.no_table

    def send(self, attempt: Callable[..., None], count: int = 1,
             own_table: bool = True) -> list[Receipt]:
        """`attempt` is given the scope, a function that takes the changes' receipts, and the first change to send.

        The last changes go on to the next server if they were refused because this one's host lacks the table.
        """
        receipts: list[Receipt] = []
        for _ in self.targets:
            first = len(receipts)
            while first and (receipts[first - 1].effect, receipts[first - 1].rejection) == ("refused", "not_held"):
                first -= 1
            if first == count:
                break
            try:
                receipts[first:] = self._send_once(functools.partial(attempt, first=first), count - first, own_table)
            except Error:
                if not receipts:
                    raise
                break
        return receipts

    def _send_once(self, attempt: Callable[[dict[str, Any], Callable[[Any], None]], None], count: int,
                   own_table: bool) -> list[Receipt]:
        self._follow_credentials()
        # After a pause the server may be gone, and it is better to learn that before a change is sent.
        has_paused = not self._heard_at or time.monotonic() > self._heard_at + 1
        must_bind = own_table and "table_id" not in self.scope
        if (self._has_unknown or has_paused or must_bind) and not self._begin(own_table):
            return [Receipt("refused", "no_table", reason=f'there is no table "{self.scope["table"]}"')] * count
        self.has_used_table |= own_table
        self._has_unknown = True  # also if the caller is interrupted
        receipts: list[Receipt] = []
        rest = Receipt("unknown", reason="the server gave no receipt")
        try:
            attempt({**self.scope, "session": self._session}, lambda given: receipts.append(value_of(Receipt, given)))
        except grpc.RpcError as failure:
            rejection = rejection_of(failure)
            rest = (Receipt("refused", rejection, reason=failure.details()) if rejection is not None else
                    Receipt("unknown", reason=f"contact with the server was lost: {failure.details()}"))
        receipts += [rest] * (count - len(receipts))
        self._has_unknown = any(receipt.effect == "unknown" for receipt in receipts)
        self._heard_at = time.monotonic()
        if any(not receipt and receipt.rejection in ("not_judged", "session_ended", "not_held") for receipt in receipts):
            self.move()
        return receipts
