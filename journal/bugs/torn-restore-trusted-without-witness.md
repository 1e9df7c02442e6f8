# With the witness gone, a torn backup that was restored with `dd conv=notrunc` opened

**Found by** a reader of [the fix that added the witness](restore-that-keeps-length-is-trusted.md).

**Symptom.** Live blocks were handed out again: 8,948 of 100,000 slots in one run.

**Cause.** The file's bytes are those that a reaped process leaves, and such a domain must open.

**Fix.** The restore also fills the file's holes, and one of them is the guard page, which no process of this release can fill, even by `mlockall`.
With no witness, a sealed file is taken for a copy if that page and the unused queues are filled, and a place is held. Otherwise the opener
makes the page a hole again, so that a harmless restore is not held against a later death.

**Test.** `tests/cases/host/torn-restore-trusted-without-witness`, and `Identity.OutlastsAnUnmarkedDeathWithNoWitness*`.

**Cost.** One `lseek` for an opener with no witness. A sound domain is refused if three things meet: its witness is gone, a mapping with no guard
has read all of it since the last opening, as `mlockall` does in a program of 0.4.0, and a death has left a place unmarked.

**Since replaced** by sentinels, which also see [a restore that skips zeros](sparse-restore-trusted-without-witness.md).
