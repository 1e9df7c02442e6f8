# A torn backup that is restored with `dd conv=notrunc` opens (open)

**Found by** a reader of the fix for restores in place.

**Symptom.** It keeps the old id, and may hand live blocks out again.

**Cause.** The restore leaves the seal whole, and the bytes are those of a domain whose processes the OOM reaper took: places that
are held and unmarked.

**Fix.** None. Remove the file before such a restore.

**Test.** `tests/cases/host/restore-that-keeps-length-is-trusted`, marked as open.

**On the way.** Refusing a housekeeper's unmarked place caught it, but lost domains whose process was reaped, which is worse. Also
asking that the file have no holes fails in the same way after `mlockall`. See [segment-copies.md](segment-copies.md).

**Cost.** None.
