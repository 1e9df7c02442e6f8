#!/usr/bin/env python3
"""Keeps a table equal to the FlowSpec routes of a GoBGP daemon. The rules expire unless this program renews them.

A route that discards gets action 0, and one that accepts gets 1. Any other route is reported and left out.
"""
import argparse
import itertools
import json
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

import gracetree

Json = dict[str, Any]

# The components of RFC 8955.
PREFIXES = {1: "dst", 2: "src"}
NUMBERS = {3: ("proto", 255), 4: ("sport dport", 65535), 5: ("dport", 65535), 6: ("sport", 65535),
           7: ("icmp-type", 255), 8: ("icmp-code", 255), 10: ("length", 65535), 11: ("dscp", 63)}
PROTOCOL, PORTS, TCP_FLAGS, FRAGMENT = 3, {4, 5, 6}, 9, 12
TCP, UDP = 6, 17
FRAGMENT_BITS = {"no": 0, "later": 2, "first": 4}
COMMUNITIES, ACTION_TYPES, TRAFFIC_RATE = {16, 25}, {0x80, 0x81, 0x82}, 6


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


def terms_of(component: Json) -> list[str]:
    """A packet meets the component if it meets any of these terms."""
    kind, items = component["type"], component["value"]
    if kind in PREFIXES and not component.get("offset"):
        return [f"{PREFIXES[kind]} {items['prefix']}"]
    if kind in NUMBERS:
        words, highest = NUMBERS[kind]
        edges = sorted({0, highest + 1} | {min(item["value"] + step, highest + 1) for item in items for step in (0, 1)})
        ranges = [f"{low}-{end - 1}" for low, end in itertools.pairwise(edges) if holds(items, compares, low)]
        return [f"{word} {','.join(ranges)}" for word in words.split() if ranges]
    if kind == TCP_FLAGS and all(item["value"] < 256 for item in items):
        mask = sum(1 << bit for bit in range(8) if any(item["value"] >> bit & 1 for item in items))
        return [f"tcp-flags {each}/{mask}" for each in range(256) if each & ~mask == 0 and holds(items, has_bits, each)]
    if kind == FRAGMENT and all(item["value"] & ~6 == 0 for item in items):
        return [f"fragment {name}" for name, bits in FRAGMENT_BITS.items() if holds(items, has_bits, bits)]
    raise ValueError(f"no term says what its component of type {kind} does")


def protocols_with_ports(component: Json | None) -> list[str]:
    """Only TCP and UDP meet a route's ports, whereas a rule takes other protocols' ports for 0."""
    numbers = [str(each) for each in (TCP, UDP) if not component or holds(component["value"], compares, each)]
    return [f"proto {','.join(numbers)}"] if numbers else []


def rules_of(path: Json) -> list[str]:
    actions = [each for attribute in path["attrs"] if attribute["type"] in COMMUNITIES
               for each in attribute["value"] if each["type"] in ACTION_TYPES]
    if any(each["subtype"] != TRAFFIC_RATE or each["rate"] != 0 for each in actions):
        raise ValueError("it neither discards nor accepts")
    components = {component["type"]: component for component in path["nlri"]["value"]}
    choices = [protocols_with_ports(components.pop(PROTOCOL, None))] if components.keys() & PORTS else []
    choices += map(terms_of, components.values())
    if not all(choices):
        raise ValueError("no packet meets it")
    return [f"{path['family']} {' '.join(terms)} action {0 if actions else 1}" for terms in itertools.product(*choices)]


def precedence(path: Json) -> list[tuple[int, list[int]]]:
    """Sorts routes that share a packet as section 5.1 of RFC 8955 does."""
    def order(value: Any) -> list[int]:
        if isinstance(value, dict):
            return [-int(value["prefix"].split("/")[1])]
        return [number for item in value for number in (item["op"], item["value"])]
    return [(component["type"], order(component["value"])) for component in path["nlri"]["value"]] + [(256, [])]


def read_routes(gobgp: list[str]) -> list[Json]:
    paths = []
    for family in ("ipv4", "ipv6"):
        text = subprocess.check_output([*gobgp, "global", "rib", "-a", f"{family}-flowspec", "-j"], timeout=30)
        paths += [{**path, "name": name, "family": family}
                  for name, candidates in json.loads(text).items() for path in candidates if path["best"]]
    return sorted(paths, key=lambda path: (precedence(path), path["name"]))


class Mirror:
    def __init__(self, table: gracetree.Client, life: int) -> None:
        self.table = table
        self.expiry = f"expires-in {life}s"
        self.loaded: list[str] | None = None
        self.known: dict[str, list[str]] = {}

    def translate(self, path: Json) -> list[str]:
        """Each new route is tried by itself, so that a bad one does not hold up the others."""
        try:
            rules = rules_of(path)
            tried = self.table.load(rules, dry_run=True, allow_empty=True)
            if tried.rejection == "malformed":
                raise ValueError(tried.reason)
            if not tried:
                raise gracetree.Unavailable(tried.reason)
            return rules
        except ValueError as why:
            print(f"left out {path['name']}: {why}", file=sys.stderr)
            return []

    def follow(self, paths: list[Json]) -> None:
        keyed = {json.dumps(path): path for path in paths}
        self.known = {key: self.known[key] if key in self.known else self.translate(keyed[key]) for key in keyed}
        rules = [rule for each in self.known.values() for rule in each]
        if rules != self.loaded:
            receipt = self.table.load([f"{rule} counter {self.expiry}" for rule in rules], allow_empty=True)
        else:
            receipt = self.table.change(*(f"replace {place + 1} {self.expiry}" for place in range(len(rules))))
        self.loaded = rules if receipt else None
        if not receipt:
            print(receipt.reason, file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", required=True)
    parser.add_argument("--credentials", required=True)
    parser.add_argument("--table", default="flowspec", help="all its rules are replaced")
    parser.add_argument("--life", type=int, default=60, help="seconds for which a rule outlasts its last renewal")
    parser.add_argument("--gobgp", default="gobgp", help="the command, with any options")
    arguments = parser.parse_args()
    mirror = Mirror(gracetree.Client(arguments.server, arguments.credentials, arguments.table), arguments.life)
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
