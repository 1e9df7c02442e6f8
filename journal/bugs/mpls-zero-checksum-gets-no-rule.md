# IPv4 under MPLS needed a right checksum

**Found by** a tester of rule files and commands.

**Symptom.** An anonymised or offloaded packet got answer 0.

**Cause.** The checksum alone told IPv4 from a pseudowire's Ethernet address.

**Fix.** A header whose length fits the frame on the wire is taken too.

**Test.** `tests/cases/classifier/mpls-zero-checksum-gets-no-rule`.

**Cost.** None expected.
