"""Shared by the cases about rule files, streams of edits and captures."""
import re
import struct

from rig.core import gt
from rig.system import listed, rule

ANY = "@0.0.0.0/0 0.0.0.0/0 0 : 65535 0 : 65535 0x00/0x00"


def write(name, text):
    with open(name, "wb") as out:
        out.write(text if isinstance(text, bytes) else text.encode())
    return name


def load(actions):
    """Loads a rule for each number of `actions`."""
    gt("rules", "load", "-", stdin="".join(f"{n} {rule(n)} action {a}\n" for n, a in actions.items()), show=False)


def actions():
    found = (re.match(r"(\d+) .* action (\d+)", line) for line in listed())
    return {int(each[1]): int(each[2]) for each in found if each}


def ipv4(protocol, payload, checksum=True):
    """From 10.0.0.1 to 10.0.0.2."""
    header = struct.pack(">BBHHHBBH4B4B", 0x45, 0, 20 + len(payload), 1, 0, 64, protocol, 0, 10, 0, 0, 1, 10, 0, 0, 2)
    total = 0xFFFF - sum(struct.unpack(">10H", header)) % 0xFFFF if checksum else 0
    return header[:10] + struct.pack(">H", total) + header[12:] + payload


def tcp(port):
    return struct.pack(">HHIIBBHHH", 40000, port, 1, 0, 5 << 4, 0x02, 1024, 0, 0)


def ethernet(kind, payload):
    return (bytes([2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1]) + struct.pack(">H", kind) + payload).ljust(60, b"\0")


def pcap(frames):
    records = (struct.pack("<IIII", 0, 0, len(frame), len(frame)) + frame for frame in frames)
    return struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)


def classify(rules, capture):
    return gt("classify", write("p.rules", rules), write("p.capture", capture), ok=False)
