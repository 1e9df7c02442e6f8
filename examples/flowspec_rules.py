#!/usr/bin/env python3
"""Keeps a table equal to the FlowSpec routes of a GoBGP daemon. The rules expire unless this program renews them.

A route that discards gets action 0, and one that accepts or only samples gets 1. Any other route, such as one that
limits a rate, is reported. It gets action 1 if it precedes a route that could discard its traffic, and else no rule.
No packet is discarded unless the routes say so. So if rules cannot express a route, it is reported, and is left out if
it discards, and widened if it does not.
"""
import argparse
import contextlib
import hashlib
import ipaddress
import itertools
import json
import shlex
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, Literal

import gracetree

Json = dict[str, Any]
Fate = Literal["discard", "accept", "other", "continue"]
Network = ipaddress.IPv4Network | ipaddress.IPv6Network

# The components of RFC 8955.
DESTINATION, PROTOCOL, PORT, DESTINATION_PORT, SOURCE_PORT, TCP_FLAGS, FRAGMENT = 1, 3, 4, 5, 6, 9, 12
PREFIXES = {1: "dst", 2: "src"}
NUMBERS = {3: ("proto", 255), 5: ("dport", 65535), 6: ("sport", 65535),
           7: ("icmp-type", 255), 8: ("icmp-code", 255), 10: ("length", 65535), 11: ("dscp", 63)}
TCP, UDP, ICMP = 6, 17, {"ipv4": 1, "ipv6": 58}
# The bits that a packet of each kind may have: 1 "don't fragment", 2 "is a fragment", 4 "first" and 8 "last".
FRAGMENT_BITS = {"no": (0, 1), "first": (4, 5), "later": (2, 3, 10, 11)}
COMMUNITIES, ACTION_TYPES, TRAFFIC_RATE, TRAFFIC_ACTION = {16, 25}, {0x80, 0x81, 0x82}, 6, 7
EDITS_IN_CHANGE = 20_000


def compares(op: int, given: int, value: int) -> bool:
    return bool(op & (4 if given < value else 2 if given > value else 1))


def has_bits(op: int, given: int, value: int) -> bool:
    return (given & value == value if op & 1 else given & value != 0) != bool(op & 2)


def holds(items: list[Json], test: Callable[[int, int, int], bool], given: int) -> bool:
    """An item with the bit 0x40 must hold together with the one before it. Others are alternatives."""
    alternatives: list[bool] = []
    for item in items:
        joined = item["op"] & 0x40 and alternatives
        alternatives.append((alternatives.pop() if joined else True) and test(item["op"], given, item["value"]))
    return any(alternatives)


def number_terms(kind: int, conditions: list[list[Json]]) -> list[str]:
    """The term for the values that meet every condition, if any does."""
    word, highest = NUMBERS[kind]
    values = {item["value"] for items in conditions for item in items}
    edges = sorted({0, highest + 1} | {min(value + step, highest + 1) for value in values for step in (0, 1)})
    ranges = [f"{low}-{end - 1}" for low, end in itertools.pairwise(edges)
              if all(holds(items, compares, low) for items in conditions)]
    if len(ranges) == len(edges) - 1:
        return [""]
    return [f"{word} {','.join(ranges)}"] if ranges else []


def terms_of(component: Json) -> list[str]:
    """A packet meets the component if it meets any of these terms. Every packet meets an empty one."""
    kind, items = component["type"], component["value"]
    if kind in PREFIXES and not component.get("offset"):
        return [f"{PREFIXES[kind]} {ipaddress.ip_network(items['prefix'], strict=False)}"]
    if kind in NUMBERS:
        return number_terms(kind, [items])
    if kind == TCP_FLAGS and all(item["value"] < 256 for item in items):
        mask = sum(1 << bit for bit in range(8) if any(item["value"] >> bit & 1 for item in items))
        return [f"tcp-flags {each}/{mask}" if mask else ""
                for each in range(256) if each & ~mask == 0 and holds(items, has_bits, each)]
    raise ValueError(f"no term says what its component of type {kind} does")


def port_terms(ports: dict[int, list[Json]]) -> list[str]:
    """The component `port` is met by either port, which must also meet its own component."""
    def terms(kind: int, chosen: int) -> list[str]:
        return number_terms(kind, [items for each, items in ports.items() if kind == (chosen if each == PORT else each)])
    return sorted({" ".join(pair).strip() for chosen in (SOURCE_PORT, DESTINATION_PORT)
                   for pair in itertools.product(terms(SOURCE_PORT, chosen), terms(DESTINATION_PORT, chosen))})


def fragment_kinds(items: list[Json] | None) -> list[str]:
    meets = {kind: {not items or holds(items, has_bits, each) for each in bits} for kind, bits in FRAGMENT_BITS.items()}
    if {False, True} in meets.values():
        raise ValueError(f"no term says what its component of type {FRAGMENT} does")
    return [kind for kind in meets if True in meets[kind]]


def matches_of(path: Json) -> list[str]:
    """A component that reads a transport header is met only by the protocols and the fragments that have it."""
    components = {component["type"]: component for component in path["nlri"]["value"]}
    icmp = {ICMP[path["family"]]}
    protocols_with = {4: {TCP, UDP}, 5: {TCP, UDP}, 6: {TCP, UDP}, 7: icmp, 8: icmp, TCP_FLAGS: {TCP}}
    transport = {kind: components.pop(kind) for kind in protocols_with if kind in components}
    kinds = fragment_kinds(components.pop(FRAGMENT, {}).get("value"))
    choices = [[path["family"]]]
    if transport:
        kinds = [kind for kind in kinds if kind != "later"]
        asked = components.pop(PROTOCOL, {}).get("value")
        protocols = [str(each) for each in sorted(set.intersection(*(protocols_with[kind] for kind in transport)))
                     if not asked or holds(asked, compares, each)]
        choices.append([f"proto {','.join(protocols)}"] if protocols else [])
    choices += map(terms_of, components.values())
    ports = {kind: transport.pop(kind)["value"] for kind in (PORT, DESTINATION_PORT, SOURCE_PORT) if kind in transport}
    matches = []
    for header in itertools.product(port_terms(ports), *map(terms_of, transport.values())):
        implied = ["no", "first"] if any(header) else list(FRAGMENT_BITS)
        fragment = "" if kinds == implied else f"fragment {','.join(kinds)}"
        matches += [" ".join(filter(None, (*terms, *header, fragment))) for terms in itertools.product(*choices)]
    return matches if kinds else []


def fate_of(path: Json) -> Fate:
    actions = [each for attribute in path["attrs"] if attribute["type"] in COMMUNITIES
               for each in attribute["value"] if each["type"] in ACTION_TYPES]
    if any(each["subtype"] == TRAFFIC_RATE and each.get("rate") == 0 for each in actions):
        return "discard"
    if any(each.get("terminal") for each in actions):  # In spite of its name, this bit lets later routes apply too.
        return "continue"
    return "accept" if all(each["subtype"] == TRAFFIC_ACTION for each in actions) else "other"


def destination_of(path: Json) -> Network:
    prefixes = [each["value"]["prefix"] for each in path["nlri"]["value"] if each["type"] == DESTINATION]
    everywhere = "0.0.0.0/0" if path["family"] == "ipv4" else "::/0"
    return ipaddress.ip_network(prefixes[0] if prefixes else everywhere, strict=False)


@dataclass
class Route:
    name: str
    fate: Fate
    destination: Network
    matches: list[str]
    wider: list[Json]  # The forms that it may still take, each wider than the last.

    def around(self) -> Iterator[Network]:
        return map(self.destination.supernet, range(self.destination.prefixlen + 1))

    def give_way(self, why: object) -> None:
        print(f"{'widened' if self.wider else 'left out'} {self.name}: {why}", file=sys.stderr)
        self.matches = []
        if self.wider:
            self.take(self.wider.pop(0))

    def take(self, path: Json) -> None:
        try:
            self.matches, self.destination = matches_of(path), destination_of(path)
        except ValueError as why:
            return self.give_way(why)
        if not self.matches:
            print(f"left out {self.name}: no packet meets it", file=sys.stderr)


def wider_forms(path: Json) -> list[Json]:
    """The route without the components that no term says, and then without each of the others, from the last."""
    def with_only(components: list[Json]) -> Json:
        return {**path, "nlri": {"value": components}}

    if "<nil>" in json.dumps(path["nlri"]):  # GoBGP's word for an IPv4-mapped address, which no packet has.
        return []
    sayable = []
    for component in path["nlri"]["value"]:
        with contextlib.suppress(ValueError):
            matches_of(with_only([component]))
            sayable.append(component)
    return [with_only(sayable[:count]) for count in range(len(sayable), -1, -1)]


def translate(path: Json) -> Route:
    fate = fate_of(path)
    route = Route(path["name"], fate, ipaddress.ip_network(0), [], wider_forms(path) if fate in ("accept", "other") else [])
    route.take(path)
    if route.fate in ("other", "continue"):
        print(f"left out the action of {route.name}: it neither discards nor accepts", file=sys.stderr)
    return route


def rules_of(routes: list[Route]) -> list[str]:
    """Of two routes that share a packet, the later one's destination holds the earlier one's."""
    discarded: set[Network] = set()
    rules = []
    for route in reversed(routes):
        if route.fate == "discard" and route.matches:
            discarded.add(route.destination)
        if route.fate in ("discard", "accept") or (route.fate == "other" and not discarded.isdisjoint(route.around())):
            rules += [f"{match} action {0 if route.fate == 'discard' else 1}" for match in reversed(route.matches)]
    return rules[::-1]


def precedence(path: Json) -> list[tuple[int, list[int]]]:
    """Sorts routes that share a packet as section 5.1 of RFC 8955 and section 4 of RFC 8956 do."""
    def order(component: Json) -> list[int]:
        value = component["value"]
        if isinstance(value, dict):
            return [component.get("offset", 0), -int(value["prefix"].split("/")[1])]
        return [number for item in value for number in (item["op"], item["value"])]
    return [(component["type"], order(component)) for component in path["nlri"]["value"]] + [(256, [])]


def read_routes(gobgp: list[str]) -> list[Json]:
    paths = []
    for family in ("ipv4", "ipv6"):
        text = subprocess.check_output([*gobgp, "global", "rib", "-a", f"{family}-flowspec", "-j"], timeout=30)
        paths += [{**path, "name": name, "family": family}
                  for name, candidates in json.loads(text).items() for path in candidates if path["best"]]
    return sorted(paths, key=lambda path: (precedence(path), path["name"]))


def mark_of(rule: str) -> str:
    """A comment by which the rule is known again, since a list may spell it differently."""
    return f'comment "{hashlib.blake2s(rule.encode(), digest_size=6).hexdigest()}"'


def safe_routes(routes: list[Route], marks: set[str]) -> list[Route]:
    """Leaves out each discard that could take the packets of an earlier route whose rules are not all marked."""
    exposed: set[Network] = set()
    safe = []
    for route in routes:
        if route.fate in ("accept", "other") and not marks.issuperset(mark_of(f"{match} action 1") for match in route.matches):
            exposed.update(route.around())
        if route.fate != "discard" or route.destination not in exposed:
            safe.append(route)
    return safe


class Mirror:
    def __init__(self, connect: Callable[[], gracetree.Client], life: int) -> None:
        self.connect = connect
        self.table = connect()
        self.life = life
        self.known: dict[str, Route] = {}
        self.loaded: dict[int, str] = {}  # By number.
        self.revision: int | None = None  # The table's, while it is known to hold `loaded`.
        self.renewed_at = time.monotonic()

    def require(self, receipt: gracetree.Receipt) -> int:
        """Gives the revision. A client stays with its table, so a later table of that name needs a new client."""
        if receipt.rejection == "no_table":
            self.table.close()
            self.table, self.revision = self.connect(), None
        if not receipt:
            raise gracetree.Unavailable(receipt.reason)
        return receipt.revision

    def edit(self, edits: list[str]) -> bool:
        """False if they are refused, as when anyone else has changed the table."""
        if self.revision is None:
            return False
        for start in range(0, max(len(edits), 1), EDITS_IN_CHANGE):
            receipt = self.table.change(*edits[start:start + EDITS_IN_CHANGE], if_revision=self.revision)
            if not receipt:
                return False
            self.revision = receipt.revision
        return True

    def renew(self) -> bool:
        self.renewed_at = time.monotonic()
        return self.edit([f"replace {number} expires-in {self.life}s" for number in self.loaded])

    def keep_only(self, routes: list[Route]) -> None:
        """Until a load is taken, renews those of the table's rules that routes still give, and deletes the others."""
        listing = self.table.list_rules()
        marks = {int(line.split()[0]): line[line.rfind("comment"):] for line in listing.rules}
        wanted = set(map(mark_of, rules_of(safe_routes(routes, set(marks.values())))))
        stands = {number: mark in wanted for number, mark in marks.items()}
        self.loaded, self.revision = dict.fromkeys(filter(stands.get, stands), ""), listing.revision
        if not self.edit([f"delete {number}" for number in stands if not stands[number]]) and not self.loaded:
            self.revision = None
        self.renew()

    def store(self, rules: list[str]) -> None:
        """The table's rules are renewed first, so that they outlast a load that is slow or refused."""
        if self.renew() and rules == list(self.loaded.values()):
            return
        for note in ("counter", "no-counter"):  # The tables share a limited number of counters.
            receipt = self.table.load([f"{rule} {note} expires-in {self.life}s {mark_of(rule)}" for rule in rules], allow_empty=True)
            if receipt.effect != "refused":
                break
        self.loaded, self.revision = dict(enumerate(rules, 1)), self.require(receipt)

    def mend_refused(self, routes: list[Route]) -> None:
        """Tries the routes together, and halves them only if some are refused. The table's rules stay alive."""
        if time.monotonic() > self.renewed_at + self.life / 4:
            self.renew()
        tried = self.table.load([match for route in routes for match in route.matches], dry_run=True, allow_empty=True)
        if tried.rejection != "malformed":
            self.require(tried)
        elif len(routes) == 1:
            routes[0].give_way(tried.reason)
            self.mend_refused(routes)
        else:
            self.mend_refused(routes[:len(routes) // 2])
            self.mend_refused(routes[len(routes) // 2:])

    def follow(self, paths: list[Json]) -> None:
        keyed = {json.dumps([path["family"], path["nlri"], fate_of(path)]): path for path in paths}
        new = {key: translate(path) for key, path in keyed.items() if key not in self.known}
        try:
            if new:
                self.mend_refused(list(new.values()))
            self.known = {key: new.get(key) or self.known[key] for key in keyed}
            self.store(rules_of(list(self.known.values())))
        except gracetree.Unavailable:
            with contextlib.suppress(gracetree.Error):
                self.keep_only([new.get(key) or self.known[key] for key in keyed])
            raise


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", required=True)
    parser.add_argument("--credentials", required=True)
    parser.add_argument("--table", default="flowspec", help="all its rules are replaced")
    parser.add_argument("--life", type=int, default=60, help="seconds for which a rule outlasts its last renewal")
    parser.add_argument("--gobgp", default="gobgp", help="the command, with any options")
    arguments = parser.parse_args()
    mirror = Mirror(lambda: gracetree.Client(arguments.server, arguments.credentials, arguments.table), arguments.life)
    while True:
        try:
            mirror.follow(read_routes(shlex.split(arguments.gobgp)))
        except subprocess.CalledProcessError as failure:
            print(f"gobgp failed: {failure.output.decode().strip()}", file=sys.stderr)
        except (gracetree.Unavailable, subprocess.TimeoutExpired) as failure:
            print(failure, file=sys.stderr)
        time.sleep(1)


if __name__ == "__main__":
    try:
        main()
    except (gracetree.Error, OSError) as mistake:
        sys.exit(str(mistake))
