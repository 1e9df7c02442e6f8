# A rejected record stopped a host that had a full heap and no handlers

**Found by** A reader of [an earlier fix](rejected-record-stops-cluster-after-refused-load.md).

**Symptom** The first rejected record that named another host's handler stopped that host's replica, which then held every free.

**Cause** Every member keeps the tickets of rejected records. A host with no handlers made room for them only at the first.

**Fix** A member's domain now has address space beyond its heap, for records that were accepted while frees are held. The room for the tickets comes from there.

**Test** `tests/cases/members/rejected-record-stops-host-without-handlers`, which failed before.

**Cost** None of its own.
