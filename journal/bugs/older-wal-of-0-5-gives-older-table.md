# An earlier release's `log.sqlite-wal` that was deleted, put back or cut at a commit gave an older table

**Found by** a reader of [the fix for a damaged end](damaged-wal-of-0-5-gives-older-table-at-upgrade.md).

**Symptom.** The upgrade converted the older log and deleted `log.sqlite`, so the right file could no longer be put back. Unless a replica or a
checkpoint was ahead, nothing was reported.

**Cause.** Such a file is a sound write-ahead log, and nothing else was looked at.

**First fix.** The log was compared with five kinds of trace that later commits leave elsewhere, such as a replica, a checkpoint or a loaded file. Small edits
leave none, so they were still lost after a reboot.

**Why the files cannot tell.** 0.5.0 writes a small edit to the write-ahead log and nowhere else. That file cut at a commit is byte for byte what a power
loss after that commit leaves. Without the file, the folder is what a clean stop leaves, since 0.5.0 notes a clean stop nowhere.

**Fix.** The conversion needs the position that the log must reach, in `log.sqlite-accepted`. This release's `down` gets it from the running old coordinator.
Otherwise the operator writes it. A shorter log is refused, and none of its files is changed. The search for traces and our own parser of SQLite's
write-ahead log are gone. The number is a position and not a revision, because the store does not replay records, and other applications have no revisions.

**Test.** `tests/cases/store/older-wal-of-0-5-gives-older-table` and `older-wal-of-0-5-leaves-no-trace`, on the real 0.5.0.

**Cost.** A lone coordinator that the old release has stopped needs that one number before its upgrade, even after a clean stop.
