# A reader sees a restore under it before its process is aborted (open)

**Found by** the author of [the fix that leaves it](restore-under-a-running-process.md).

**Symptom.** A block changes while a reader holds it.

**Cause.** The restore writes the very pages that the reader has mapped.

**Fix.** None is possible. A read is a plain load, and Linux cannot bar `write` to a named file that others must map for writing. Stop every process first.

**Test.** `tests/cases/host/reader-sees-a-restore-before-it-is-aborted`, marked as open.

**Cost.** None.
