"""What the calls give. gracetree.proto describes each field; the name of an enumeration's value is in lower case."""
from dataclasses import dataclass, field
from typing import Literal


class Error(Exception):
    """The call was wrong or not allowed, or a watch cannot go on. Nothing has changed."""


class Unavailable(Error):
    """No server could answer in time. Nothing has changed."""


@dataclass(frozen=True)
class Receipt:
    """True if the change was applied. An unknown one takes effect once or never, and not after the client's next."""
    effect: Literal["applied", "refused", "unknown"]
    rejection: str = "not_judged"
    edit: int = 0
    revision: int = 0
    position: int = 0
    discarded: int = 0
    reason: str = ""
    expired: int = 0
    side: Literal["no_side", "stable", "staged"] = "no_side"

    def __bool__(self) -> bool:
        return self.effect == "applied"


@dataclass(frozen=True)
class Waited:
    reached: bool
    left_out: list[str]

    def __bool__(self) -> bool:
        return self.reached


@dataclass(frozen=True)
class Listing:
    revision: int
    rules: list[str]


@dataclass(frozen=True)
class Difference:
    """The edits are as `Client.apply` takes them, and start from the revision."""
    revision: int
    edits: list[str]


@dataclass(frozen=True)
class Event:
    revision: int
    kind: Literal["edits", "expiry", "load", "rollback"]
    time_ms: int
    author: str
    edits: list[str]


@dataclass(frozen=True)
class PastChange:
    """`before` has the rules that it replaced or deleted, and `after` those that it put in."""
    revision: int
    kind: Literal["edits", "expiry", "load", "rollback"]
    time_ms: int
    author: str
    before: list[str]
    after: list[str]
    rollout: str = ""


@dataclass(frozen=True)
class ClusterEvent:
    position: int
    time_ms: int
    author: str
    text: str


@dataclass(frozen=True)
class Count:
    number: int
    packets: int
    bytes: int


@dataclass(frozen=True)
class Counters:
    rules: list[Count]
    missing_hosts: list[str]


@dataclass(frozen=True)
class Table:
    name: str
    revision: int
    rules: int
    size_bytes: int = field(default=0, compare=False)
    quota_bytes: int | None = None
    staged_on: list[str] = field(default_factory=list)
    placed_on: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class RolloutSide:
    """The counters have what the hosts have counted since they came to this side."""
    rules: int
    hosts: list[str]
    counters: list[Count]


@dataclass(frozen=True)
class Rollout:
    """True while the table is in a rollout. A host is on the staged side if any of the selectors picks it."""
    in_progress: bool
    revision: int
    staged_at: int
    selectors: list[str]
    stable: RolloutSide
    staged: RolloutSide
    missing_hosts: list[str]

    def __bool__(self) -> bool:
        return self.in_progress


@dataclass(frozen=True)
class AddressSet:
    name: str
    revision: int
    ipv4_prefixes: int
    ipv6_prefixes: int
    size_bytes: int = field(default=0, compare=False)
    quota_bytes: int | None = None


@dataclass(frozen=True)
class SetListing:
    revision: int
    entries: list[str]


@dataclass(frozen=True)
class PastSetChange:
    revision: int
    kind: Literal["edit", "creation", "quota", "deletion"]
    time_ms: int
    author: str
    removed: list[str]
    added: list[str]


@dataclass(frozen=True)
class Host:
    name: str
    address: str
    port: int
    site: str
    state: Literal["joined", "behind", "slow", "silent", "new", "left"]
    release: str
    staleness_us: int | None
    labels: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Coordinator:
    name: str
    address: str
    port: int
    site: str
    state: Literal["root", "standby", "starting", "learner", "stopping", "silent"]
    votes: bool
    detail: str


@dataclass(frozen=True)
class Member:
    name: str
    release: str
    level: str


@dataclass(frozen=True)
class BackupEnd:
    """A backup has every change through the position, and all that were accepted before the time."""
    position: int
    time_ms: int


@dataclass(frozen=True)
class Upgrade:
    """True if the upgrade is finished. Otherwise `advice` says what stands in the way."""
    level: str
    finished: bool
    advice: str
    members: list[Member]

    def __bool__(self) -> bool:
        return self.finished
