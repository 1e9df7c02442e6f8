# A dead host's load blocks others while its second copy crosses a slow link (open)

**Found by** a tester of the fixes.

**Symptom.** With one standby down and the other at 1 Mbit/s, a load waits behind that of a dead host until the copy ends.

**Cause.** Bytes that arrive at a coordinator count as a sign of the loader's life, whatever their source.

**Fix.** Made only for a third copy. Bounding the wait from the first copy could refuse a live loader whose uplink carries the second. Coordinators must report the bytes' source.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
