# A link that had once been slow delayed naming and takeovers

**Found by** A tester of [the allowance for distance](distant-host-never-connects.md).

**Symptom** Long after 12 s of congestion, a silent host was named after 4.9 s, and a dead root replaced after 2.4 s.

**Cause** The round trip was measured only as a connection was made.

**Fix** Each second it falls to the quickest round trip that the connection has seen.

**Test** `tests/cases/members/past-slow-link-delays-naming-and-takeover`.

**Cost** None.
