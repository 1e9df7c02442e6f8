# A coordinator with a damaged archive showed `standby`

**Found by** a reader of the code.

**Symptom.** With a flipped bit in a large batch's file, a restarted coordinator showed `standby`, so the operator could go on to replace the next
disk. By reading, a damaged start of the span did the same, and a damaged schema kept it `starting` for good.

**Cause.** No stored batch was read until a member needed it. The span has no checksum. SQLite reports a damaged schema as an error in the statement,
which was taken for a failed call.

**Fix.** An archive counts as filled only once every batch that it held at the start has been read. A span that starts past the log's trim, and a
statement that cannot be prepared, are damage.

**Test.** `tests/cases/store/standby-with-a-damaged-archive`.

**What is left.** Damage under a running agent is found only by a read, by `down`, or at the next start.

**Cost.** A restarted coordinator reads its archive before it shows `standby`. It votes, and may lead, meanwhile.
