# A silent member keeps every loaded file on the coordinators (open)

**Found by** a reader of the fix for [one full disk](bug-one-full-disk-fills-the-others.md).

**Symptom.** While a host is silent or stalled, each load adds its file to every coordinator's disk, past the room that 0.4.0 stated.

**Cause.** The log is trimmed only to a checkpoint that every member has passed, and each switch in the log pins its file.

**Fix.** None. Fence the host, or end the stall.

**Test.** `tests/cases/store/silent-member-keeps-every-loaded-file`, marked as open.

**On the way.** Refusing loads would break the promise that a silent host blocks none. A member cannot skip a switch by restoring a
checkpoint, since its readers go on reading. Not tried: counting these files against `log_limit_bytes`, which already refuses writers behind
a silent host.

**Cost.** None.
