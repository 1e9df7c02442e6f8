"""Draws the rules, changes and packets of the operators' runs, from so few values that rules overlap and edits collide."""
from functools import cache
from random import Random
from zlib import crc32

TABLES = ("main", "ddos", "bulk")
# Every table always has these rules, with counters. Each wins one packet. A change's first edit gives one of them the change's id.
SIGNED = range(1, 5)
STAMP, STAMP_MS = 5, 86_400_000  # no change edits this rule, so its deadline tells when its load was logged
LASTING = range(10, 70, 2)
FLEETING = range(11, 70, 2)  # inserted, deleted and expired. Each has one match, so that no two rules share a number
FIRST_BULK, MOST_EDITS = 1000, 100_000
PROBED_BULK = (0, 1, 2000, 4095, 4096, 16_383, 16_384, 19_998, 50_000, 65_536, 99_998)
ADDRESSES = (("10.0.0.1", "10.0.1.1", "10.9.0.1"), ("2001:db8::1", "2001:db8::1:0:0:1", "2001:db8:9::1"))
PREFIXES = (("10.0.0.1", "10.0.1.0/24", "10.0.0.0/16", "10.9.0.0/17"), ("2001:db8::1", "2001:db8::/64", "2001:db8::/79", "2001:db8:9::/48"))
PORTS = ("53", "53,123", "not 80,443", "100-500", "1024-65535", "80,81,82-443")
EXTRAS = ("length 400-1500", "length not 60", "dscp 46,10", "interface 1-2")
COMMENTS = ('""', '"flood # 7"', r'"a \"quote\", a \\ and é"')


def signed_match(number: int) -> str:
    return f"dst 2001:db8:ffff::{number}" if number % 2 else f"dst 192.0.2.{number}"


def bulk_match(index: int) -> str:
    return f"dst 172.{16 + (index >> 16)}.{index >> 8 & 255}.{index & 255}" if index % 16 else f"dst 2001:db8:b::{index >> 4:x}"


def packets(dice: Random) -> list[str]:
    def drawn() -> str:
        addresses, ports = dice.choice(ADDRESSES), "sport {} dport {}".format(*dice.choices((53, 80, 123, 443, 40000), k=2))
        rest = dice.choice((f"proto udp {ports}", f"proto udp {ports} fragment first", "proto udp fragment later",
                            f"proto tcp {ports} tcp-flags syn", f"proto tcp {ports} tcp-flags syn,ack"))
        extras = dice.sample((f"length {dice.choice((60, 1400))}", f"dscp {dice.choice((0, 46))}", f"interface {dice.randrange(4)}"), 2)
        return " ".join(["src", dice.choice(addresses), "dst", dice.choice(addresses), rest, *extras])

    return [*map(signed_match, SIGNED), *map(bulk_match, PROBED_BULK), *(drawn() for _ in range(80))]


def any_match(dice: Random) -> str:
    family = dice.randrange(2)
    source, destination = (f"{term} {dice.choice(PREFIXES[family])}" for term in ("src", "dst"))
    where = dice.choice((source, destination, ("ipv4", "ipv6")[family], "", *[f"{source} {destination}"] * 4))
    what = dice.choice((f"proto udp sport {dice.choice(PORTS)}", f"proto tcp dport {dice.choice(PORTS)}", "tcp-flags syn/syn,ack",
                        f"proto tcp,udp sport {dice.choice(PORTS)} dport {dice.choice(PORTS)}",
                        f"proto udp fragment {dice.choice(('no', 'first', 'later', 'yes'))}"))
    return " ".join(filter(None, (where, what, dice.choice(EXTRAS) * (dice.random() < 0.3))))


def match(dice: Random, number: int) -> str:
    """A match that no other number is ever given."""
    numbers = len(LASTING) + len(FLEETING)
    return next(text for text in iter(lambda: any_match(dice), None) if crc32(text.encode()) % numbers == number % numbers)


@cache
def fixed_match(number: int) -> str:
    return match(Random(number), number)


def notes(dice: Random, expires: bool) -> list[str]:
    deadlines = [f"expires-in {dice.randrange(1, 1500)}ms"] * 4 + ["expires-in 1h", "until never", "until 2001-01-01T00:00:00Z"]
    chances = ((dice.choice(deadlines), 0.7 * expires), (dice.choice(("counter", "no-counter")), 0.2),
               (f"comment {dice.choice(COMMENTS)}", 0.2))
    return [note for note, chance in chances if dice.random() < chance]


def signature(id_: int) -> str:
    return f"replace {SIGNED[id_ % len(SIGNED)]} action {id_}"


def change(dice: Random, id_: int) -> list[str]:
    def edit() -> list[object]:
        if dice.random() < 0.7:
            number = dice.choice(LASTING)
            return ["replace", number, dice.choice((match(dice, number), f"action {id_}")), *notes(dice, False)]
        number = dice.choice(FLEETING)
        return dice.choice((["insert", number, fixed_match(number), f"action {id_}", *notes(dice, True)],) * 2
                           + (["replace", number, *(notes(dice, True) or [f"action {id_}"])],) * 2 + (["delete", number],))

    return [signature(id_), *(" ".join(map(str, edit())) for _ in range(dice.randrange(4)))]


def bulk_change(id_: int, edits: int, form: str) -> list[str]:
    return [signature(id_), *(form.format(number=FIRST_BULK + index, match=bulk_match(index), id=id_) for index in range(edits - 1))]


def policy(dice: Random, id_: int) -> list[str]:
    """Half of the lasting rules have the same match in every policy, so that loads have actions to keep."""
    lines = {number: [signed_match(number), f"action {id_}", "counter"] for number in SIGNED}
    lines[STAMP] = [signed_match(STAMP), f"action {id_}", f"expires-in {STAMP_MS}ms"]
    for number in (*LASTING, *dice.sample(FLEETING, len(FLEETING) // 2)):
        lines[number] = [fixed_match(number) if number % 4 else match(dice, number), *[f"action {id_}"] * dice.randrange(2),
                         *notes(dice, number in FLEETING)]
    return [" ".join([str(number), *lines[number]]) for number in sorted(lines)]
