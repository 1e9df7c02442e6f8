# A torn backup that was restored with `dd conv=notrunc` opened

**Found by** a reader of the fix for restores in place.

**Symptom.** It kept the old id, and handed live blocks out again: 5,715 of 100,000 slots in one run.

**Cause.** The restore leaves the seal whole, and the bytes are those of a domain whose processes the OOM reaper took: places that
are held and unmarked.

**Fix.** A witness: one page in a file beside the segment, which has the count of uses, and a robust mutex for each of up to 63 places. The
kernel marks such a twin only after the place. So a count that is behind the witness, or an unmarked place whose twin is marked, proves
a restore, and no death can bring either about. See [segment-copies.md](../segment-copies.md).

**Test.** `tests/cases/host/restore-that-keeps-length-is-trusted`, and `Identity.*ThoughTheLengthIsKept`.
`Identity.OutlastsDeathsThatLeavePlacesUnmarked` checks that a reaper, an exec and 2,100 places refuse nothing.

**On the way.** Refusing a housekeeper's unmarked place caught it, but lost domains whose process was reaped, which is worse. A count alone
misses a writer that is killed just after the backup, since nothing runs to raise it. `dd conv=sparse,notrunc` tears even a backup that was
made at rest, because later bytes stay where the backup has zeros; a file that went back with its seal whole and still has holes is refused.

**Cost.** A second file of 4 KiB for each named domain, which `rm` of the segment leaves behind until the name is used again. Taking and leaving
a place each read that page, and a thread holds up to two more robust mutexes for each handle. Reads and writes are unchanged.

**Without the witness,** see [torn-restore-trusted-without-witness.md](torn-restore-trusted-without-witness.md).
