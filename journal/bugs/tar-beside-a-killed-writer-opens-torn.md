# A `tar --sparse` opens torn if a writer ends without closing meanwhile

**Found by** the author of [the fix that leaves it](tar-overtaken-by-a-writer-opens-torn.md).

**Symptom.** A writer has the domain open when tar lists the holes, fills some, and is killed before tar reads the first page. The restored domain opens with zeros in their place.
GNU tar says "file changed as we read it" and exits with 1.

**Cause.** Only the last handle to close leaves a mark. A killed process leaves none, nor do two that close at the same moment and each see the other, nor does a file system that cannot punch holes.

**Fix.** Every copy of the file is refused, and [a backup is an export](../segment-exports.md).

**Test.** `tests/cases/host/tar-beside-a-killed-writer-opens-torn`.

**On the way.** The holes themselves prove nothing, since a sound sparse copy has them wherever memory in use was zero. A byte of length for each commit of memory would tell, but the length already counts openings.

**Cost.** None.
