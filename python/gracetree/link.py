"""A client's way to its servers, and its session. src/remote/link.hpp says why there is one."""
import dataclasses
import functools
import itertools
import time
from collections.abc import Callable, Sequence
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
    "keepalive_time_ms": 1000, "keepalive_timeout_ms": 3000, "http2.ping_timeout_ms": 3000,
    "http2.max_pings_without_data": 0, "min_reconnect_backoff_ms": 3000,
    "initial_reconnect_backoff_ms": 100, "max_reconnect_backoff_ms": 500, "use_local_subchannel_pool": 1}


def message(kind: str, **fields: Any) -> Any:
    return MESSAGES[f"{API.package}.{kind}"](**fields)


def value_of(kind: type[T], given: Any) -> T:
    """Fills a dataclass from the message's fields of the same names."""
    def field(name: str) -> Any:
        value, enumeration = getattr(given, name), given.DESCRIPTOR.fields_by_name[name].enum_type
        if enumeration is not None:
            named = enumeration.values_by_number.get(value)
            return named.name.lower() if named is not None else str(value)
        return value if isinstance(value, (int, str)) else list(value)
    return kind(*(field(each.name) for each in dataclasses.fields(kind)))


class Link:
    def __init__(self, servers: Sequence[str], credentials: Path, table: str, author: str, timeout: float) -> None:
        tls = grpc.ssl_channel_credentials(
            *((credentials / name).read_bytes() for name in ("ca.crt", "client.key", "client.crt")))
        options = {**OPTIONS, "ssl_target_name_override": (credentials / "server-name").read_text().strip()}
        pairs = [(f"grpc.{name}", value) for name, value in options.items()]
        self._dial = functools.partial(grpc.secure_channel, credentials=tls, options=pairs)
        self._targets = [f"dns:///{server}" for server in servers]
        self._channels = [self._dial(target) for target in self._targets]
        self._timeout = timeout
        self._heard_at = 0.0
        self._session = 0
        self._has_unknown = False
        self.scope = {"table": table, "author": author, "timeout_ms": max(1, round(1000 * timeout))}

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

    def move(self) -> None:
        self._targets.append(self._targets.pop(0))
        self._channels.append(self._channels.pop(0))
        self._heard_at = 0.0

    def ask(self, attempt: Callable[[], T]) -> T:
        """Makes a call that may be repeated, on one server after another."""
        deadline = time.monotonic() + self._timeout
        tries = itertools.count(1)
        while True:
            try:
                return attempt()
            except grpc.RpcError as failure:
                if failure.code() in (*MISTAKES, grpc.StatusCode.OUT_OF_RANGE):
                    raise Error(failure.details()) from None
                # The old channel would connect again in the background, which stalls while no call waits for it.
                self._channels[0].close()
                self._channels[0] = self._dial(self._targets[0])
                self.move()
                if next(tries) % len(self._channels) == 0:
                    if time.monotonic() >= deadline:
                        raise Unavailable(failure.details()) from None
                    time.sleep(0.1)

    def send(self, attempt: Callable[[dict[str, Any]], Any], count: int = 1, own_table: bool = True) -> list[Receipt]:
        """Sends changes once. `attempt` is given the scope, and gives their receipts as they come."""
        # After a pause the server may be gone, and it is better to learn that before a change is sent.
        if self._has_unknown or not self._heard_at or time.monotonic() > self._heard_at + 1:
            ending = message("Scope", **self.scope, session=self._session if self._has_unknown else 0)
            if not own_table:
                ending.ClearField("table")
            self._session = self.ask(lambda: self.call("Begin", ending)).id
        self._has_unknown = True  # also if the caller is interrupted
        receipts: list[Receipt] = []
        rest = Receipt("unknown", reason="contact with the server was lost")
        try:
            for receipt in attempt({**self.scope, "session": self._session}):
                receipts.append(value_of(Receipt, receipt))
        except grpc.RpcError as failure:
            if failure.code() in MISTAKES:
                rest = Receipt("refused", "malformed", reason=failure.details())
        receipts += [rest] * (count - len(receipts))
        self._has_unknown = any(receipt.effect == "unknown" for receipt in receipts)
        self._heard_at = time.monotonic()
        if any(not receipt and receipt.rejection in ("not_judged", "session_ended") for receipt in receipts):
            self.move()
        return receipts
