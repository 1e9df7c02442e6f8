# One slow host set the pace of the fleet, and nothing said so

**Found by** A probe that put one host on a 2 Mbit/s link.

**Symptom** Writers got 15,900 changes a second of 50,000, and the rest were refused as overload. There was no report.

**Cause** The pacer follows the least offset that any member has applied. Reports carried only that minimum, not whose it was, and a host that
is paced never falls far enough behind to look stalled.

**Fix** Each relay blames the lag on a child's link, or passes on the child's own blame. The root reports `slow-host` once one member has had
the blame for 0.7 s while writers wait, unless most hosts are busy. See [hosts-that-are-away.md](../hosts-that-are-away.md).

**Test** `ProtocolSlowHost` in `tests/cluster/protocol/away_test.cpp`.
