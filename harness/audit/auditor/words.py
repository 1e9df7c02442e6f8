"""Reads rules and edits in both of their forms, and matches packets, by docs/reference/rule-syntax.md. It knows every term but ICMP's."""
import re
from collections.abc import Iterable, Iterator
from datetime import datetime
from functools import cache
from socket import AF_INET, AF_INET6, inet_pton
from typing import Any

from .model import Edit

# A match is a set of (term, what it allows). But for TCP's flags, that is ranges in order, so equal matches compare equal.
Ranges = tuple[tuple[int, int], ...]
Match = frozenset[tuple[str, Any]]

NAMES = {"tcp": 6, "udp": 17, "gre": 47, "esp": 50, "sctp": 132}
FLAGS = {"none": 0, "fin": 1, "syn": 2, "rst": 4, "psh": 8, "ack": 16, "urg": 32, "ece": 64, "cwr": 128}
HIGHEST = {"proto": 255, "sport": 65535, "dport": 65535, "length": 65535, "dscp": 63, "interface": 65535}
FRAGMENTS = {"no": (0, 0), "first": (1, 1), "later": (2, 2), "yes": (1, 2)}
UNSTATED = {"src": 0, "dst": 0, "proto": 0, "sport": 0, "dport": 0, "fragment": 0}
MILLISECONDS = {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000, "d": 86_400_000}
WORD = re.compile(r'"(?:\\.|[^"\\])*"|\S+')


def milliseconds(time: str) -> int:
    return round(datetime.fromisoformat(time).timestamp() * 1000)


def _ranges(text: str, negated: bool, highest: int) -> Ranges:
    merged: list[tuple[int, int]] = []
    for ends in sorted([NAMES.get(end) or int(end) for end in item.split("-")] for item in text.split(",")):
        if merged and ends[0] <= merged[-1][1] + 1:
            merged[-1] = merged[-1][0], max(merged[-1][1], ends[-1])
        else:
            merged.append((ends[0], ends[-1]))
    if not negated:
        return tuple(merged)
    gaps = zip([0, *(high + 1 for _, high in merged)], [*(low - 1 for low, _ in merged), highest])
    return tuple((low, high) for low, high in gaps if low <= high)


def _prefix(term: str, text: str) -> dict[str, Ranges]:
    address, _, length = text.partition("/")
    family, bits = (AF_INET6, 128) if ":" in address else (AF_INET, 32)
    low, free = int.from_bytes(inet_pton(family, address), "big"), bits - int(length or bits)
    return {"family": ((bits, bits),)} | ({term: ((low, low + (1 << free) - 1),)} if free < bits else {})


def _columns(source: str, words: Iterator[str]) -> dict[str, Ranges]:
    terms = _prefix("src", source) | _prefix("dst", next(words))
    for term in ("sport", "dport"):
        low, _, high = next(words), next(words), next(words)
        if (low, high) != ("0", "65535"):
            terms[term] = ((int(low), int(high)),)
    protocol, mask = (int(part, 16) for part in next(words).split("/"))
    return terms | ({"proto": ((protocol, protocol),)} if mask else {})


def _term(word: str, words: Iterator[str]) -> dict[str, Any]:
    if word in ("src", "dst"):
        return _prefix(word, next(words))
    if word.startswith("@"):
        return _columns(word[1:], words)
    if word in HIGHEST:
        values = next(words)
        return {word: _ranges(next(words) if values == "not" else values, values == "not", HIGHEST[word])}
    if word == "fragment":
        return {word: (FRAGMENTS[next(words)],)}
    if word == "tcp-flags":
        return {word: tuple(sum(FLAGS[flag] for flag in part.split(",")) for part in next(words).split("/")), "proto": ((6, 6),)}
    if word.startswith("0x"):
        return {"tcp-flags": tuple(int(part, 16) >> 8 for part in word.split("/"))}
    return {} if word == "any" else _prefix("dst", {"ipv4": "0.0.0.0/0", "ipv6": "::/0"}[word])


def _stated(text: str) -> dict[str, Any]:
    stated: dict[str, Any] = {}
    terms: dict[str, Any] = {}
    words = iter(WORD.findall(text) if '"' in text else text.split())
    for word in words:
        if word in ("action", "version"):
            stated[word] = int(next(words))
        elif word == "until":
            stated[word] = None if (time := next(words)) == "never" else milliseconds(time)
        elif word == "expires-in":
            stated[word] = sum(int(count) * MILLISECONDS[unit] for count, unit in re.findall(r"(\d+)(\D+)", next(words)))
        elif word in ("counter", "no-counter"):
            stated["counter"] = word == "counter"
        elif word == "comment":
            stated[word] = re.sub(r"\\(.)", r"\1", next(words)[1:-1])
        else:
            terms |= _term(word, words)
            stated["match"] = frozenset(terms.items())
    return stated


@cache
def read_edit(line: str) -> Edit:
    verb, number, rest = f"{line} ".split(" ", 2)
    return Edit(verb, int(number), _stated(rest))


def read_rules(lines: Iterable[str]) -> list[Edit]:
    return [read_edit(f"load {line}") for line in lines if not line.startswith("#")]


def read_packet(line: str) -> dict[str, int]:
    packet = UNSTATED | {term: value[0] if term == "tcp-flags" else value[0][0] for term, value in _stated(line)["match"]}
    hidden = ("sport", "dport", "tcp-flags") if packet["fragment"] == FRAGMENTS["later"][0] else ()
    return {term: value for term, value in packet.items() if term not in hidden}


def matches(match: Match, packet: dict[str, int]) -> bool:
    return all(term in packet and (packet[term] & allowed[1] == allowed[0] if term == "tcp-flags"
                                   else any(low <= packet[term] <= high for low, high in allowed))
               for term, allowed in match)
