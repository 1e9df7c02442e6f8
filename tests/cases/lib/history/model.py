"""The rules of a run as text, and its tables on the audit's model.

The rules up to KEYS are edited one by one and looked up. Those from MANY on come and go in large changes and loads."""
import re
import time
import zlib
from dataclasses import dataclass, field, replace
from datetime import datetime
from functools import cached_property, lru_cache

from auditor import model
from auditor.model import Edit

KEYS, MANY = 32, 1000
QUOTAS = {"remade2": 35_000}  # A table of this name is always made with that many bytes.
ANY = "0 : 65535 0 : 65535 0x00/0x00"
LINE = re.compile(
    r"(?:(insert|replace|delete) )?(\d+)(?: (?P<match>(?:@|dst ).*?))??(?: action (?P<action>\d+))?(?: version (?P<version>\d+))?"
    r'(?: until (?P<until>\S+)| expires-in (?P<expires_in>\d+)ms)?(?: (?P<counter>(?:no-)?counter))?(?: comment "(?P<comment>.*)")?'
)


def match_text(key, variant=0):
    """Even variants match a key's IPv4 packet, and odd ones its IPv6 packet. Of two that match, the higher wins."""
    if key >= MANY:
        return f"@0.0.0.0/0 11.0.{key >> 8}.{key & 255}/32 {ANY}" if key % 3 else f"@::/0 2001:db9:{key:x}::/48 {ANY}"
    return (
        f"@0.0.0.0/0 10.0.{key}.0/24 {ANY}",
        f"@::/0 2001:db8:{key}::/48 {ANY}",
        f"@0.0.0.0/0 10.0.{key}.0/25 {ANY}",
        f"dst 2001:db8:{key}::/48 proto udp sport 53,123",
    )[variant]


MATCHES = [(2 * key - 2 + variant % 2, key, match_text(key, variant)) for key in range(1, KEYS + 1) for variant in range(4)]


def key_of(packet):
    return packet // 2 + 1


def packet_text(packet):
    return ("::1 2001:db8:%d::1 53 9 17" if packet % 2 else "1.1.1.1 10.0.%d.1 53 9 17") % key_of(packet)


def time_text(ms):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(ms // 1000)) + (f".{ms % 1000:03}Z" if ms % 1000 else "Z")


def time_value(text):
    return None if text == "never" else round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1000)


@lru_cache(1 << 16)
def parse(text):
    found = LINE.fullmatch(text)
    readers = {"action": int, "version": int, "until": time_value, "expires_in": int, "counter": "counter".__eq__}
    stated = {name: word for name, word in found.groupdict().items() if word is not None}
    return Edit(found[1], int(found[2]), {name.replace("_", "-"): readers.get(name, str)(word) for name, word in stated.items()})


def lines_of(lines=(), bulk=None, since=None, **_):
    """A request's lines. The many of a large change or load are recorded as `bulk`."""
    lines = lines if since is None else [f"{line} if-unchanged-since {since}" for line in lines]
    verb, first, count, rest = bulk or ("", 0, 0, "")
    head = lambda key: f"{key}" if verb in ("replace", "delete") else f"{key} {match_text(key)}"
    return [*lines, *(f"{verb} {head(key)}{rest}".strip() for key in range(first, first + count))]


def rule_text(number, rule):
    notes = (rule.until and f" until {time_text(rule.until)}", rule.counter and " counter", rule.comment and f' comment "{rule.comment}"')
    return f"{number} {rule.match} action {rule.action} version {rule.version}" + "".join(filter(None, notes))


def digest_of(lines):
    return sum(zlib.crc32(line.encode()) for line in lines if not line.startswith("#"))


def numbers_in(edits):
    """A digest of which rules the edits name."""
    return digest_of({edit.split()[1] for edit in edits})


def mix(number, rule):
    return (rule.action + 1_000_003 * rule.version) * (2 * number + 1) % 1_000_000_007


def least_size(rules):
    """Of a table with these rules, as its quota counts it. A block may be rounded up, or left from a larger version."""
    has_details = lambda rule: "::" in rule.match or rule.until or rule.counter or rule.comment
    return sum(160 + (64 + len(rule.comment or "") if has_details(rule) else 0) + 2048 * bool(rule.counter) for _, rule in rules)


def most_size(rules):
    return sum(608 + 2048 * bool(rule.counter) if number < MANY else least_size([(number, rule)]) * 5 // 4 for number, rule in rules)


class Part(dict):
    """Each number's rules, by match. Tables share a part until it changes."""

    def rules(self):
        return [(number, rule) for number, same in self.items() for rule in same.values()]

    @cached_property
    def digest(self):
        return digest_of(rule_text(*each) for each in self.rules())


@dataclass(frozen=True, eq=False)
class Table:
    """A table at one revision."""

    id: int
    revision: int = 0
    few: Part = field(default_factory=Part, repr=False)
    many: Part = field(default_factory=Part, repr=False)
    # For each of the few with a counter, by number and match: the revision that it counts from, if that is certain.
    counting: dict = field(default_factory=dict, repr=False)
    before_load: "Table | None" = field(default=None, repr=False)
    last_switch: int = 0
    edited_at: dict = field(default_factory=dict, repr=False)  # for each of the few numbers, the revision of its last edit

    def rules(self):
        return self.few.rules() + self.many.rules()

    def rules_of(self, number):
        return (self.few if number < MANY else self.many).get(number, {}).values()

    @property
    def digest(self):
        return self.few.digest + self.many.digest

    @cached_property
    def answers(self):
        """The rule of each packet that has one."""
        return {packet: self.few[key][match] for packet, key, match in MATCHES if match in self.few.get(key, ())}

    @cached_property
    def sum_of_answers(self):
        return sum((packet + 1) * mix(key_of(packet), rule) for packet, rule in self.answers.items())

    @cached_property
    def sum_of_rules(self):
        return sum(mix(*each) for each in self.rules())

    def judge(self, edits):
        return model.applied(self.rules_of, edits)

    def edited(self, edits, change):
        few = {number: same for number, same in change.touched.items() if number < MANY}
        many = {number: same for number, same in change.touched.items() if number >= MANY}
        numbers = [edit.number for edit in edits if edit.number < MANY]
        ends_count = lambda edit: edit.verb == "delete" or "match" in edit.stated or "counter" in edit.stated
        unsure = {edit.number for edit in edits if ends_count(edit) and numbers.count(edit.number) > 1}
        after = self._next(Part(self.few | few), Part(self.many | many) if many else self.many, unsure)
        return replace(after, edited_at=self.edited_at | dict.fromkeys(numbers, after.revision))

    def first_changed(self, lines, since):
        """The place of the first line whose rule has changed after that revision, or None."""
        last_changes = (max(self.last_switch, self.edited_at.get(parse(line).number, 0)) for line in lines)
        return next((place for place, last in enumerate(last_changes) if last > since), None)

    def loaded(self, lines, ms):
        return self.switched(model.loaded(dict(enumerate(rule for _, rule in self.rules())), lines).items(), ms, self)

    def difference_from(self, lines):
        """As numbers_in(), for the rules that a load of the lines would change in more than their versions."""
        plain = lambda table: {(number, rule._replace(version=0)) for number, rule in table.rules()}
        return digest_of({str(number) for number, _ in plain(self) ^ plain(self.loaded(lines, 0))})

    def rolled_back(self, ms):
        return self.switched(self.before_load.rules(), ms, self.before_load)

    def switched(self, rules, ms, before_load):
        parts = Part(), Part()
        for number, rule in rules:
            if not rule.until or rule.until > ms:
                parts[number >= MANY].setdefault(number, {})[rule.match] = rule
        return replace(self._next(*parts), before_load=before_load, last_switch=self.revision + 1)

    def _next(self, few, many, unsure=()):
        keys = [(number, rule.match) for number, rule in few.rules() if rule.counter]
        counting = {key: None if key[0] in unsure else self.counting.get(key, self.revision + 1) for key in keys}
        return replace(self, revision=self.revision + 1, few=few, many=many, counting=counting)
