# `down --erase` flushed nothing

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** The erase made no `fsync`. So a power cut after "the data is erased" could bring back any part of the data, also
without the identity or the cluster file that a second erase needs. The calls were traced; no power cut was run.

**Cause.** The order of the removals was kept only in the page cache.

**Fix.** A member's folder is flushed before and after its identity goes, as is each folder below it that stays. So are the
removals of the certificates and, last, of the cluster file.

**Test.** `tests/cases/operator/erase-flushes-nothing`.

**Cost.** Two flushes for each member.
