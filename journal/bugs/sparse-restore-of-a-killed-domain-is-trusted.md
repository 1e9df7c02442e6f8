# A sparse restore in huge blocks is trusted if the backup's domain was not closed

**Found by** the author of [the fix that leaves it](sparse-restore-in-huge-blocks-is-trusted.md).

**Symptom.** The domain opens with bytes of the unopened backup that lay beneath.

**Cause.** A process that is killed, or never closes its handle, leaves no count of the data. Nor does an earlier release. The result is then, byte for byte,
a sound backup of a domain with other data. With blocks that are no multiple of 256 KiB, the count also misses old bytes that all share chunks with new ones.

**Fix.** Every copy of the file is refused, and [a backup is an export](../segment-exports.md).

**Test.** `tests/cases/host/sparse-restore-of-a-killed-domain-is-trusted`.

**On the way.** The file's holes would show two restores only if they had used blocks of different sizes.

**Cost.** None.
