# An earlier release's `log.sqlite-wal` that was deleted, put back or cut at a commit gave an older table (partly open)

**Found by** a reader of [the fix for a damaged end](damaged-wal-of-0-5-gives-older-table-at-upgrade.md).

**Symptom.** The upgrade converted the older log and deleted `log.sqlite`, so the right file could no longer be put back. Unless a replica or a
checkpoint was ahead, nothing was reported.

**Cause.** Such a file is a sound write-ahead log, and nothing else was looked at.

**Fix.** Before SQLite changes any file, the log is compared with what later commits leave elsewhere:

- `log.sqlite` by itself, which is ahead of a write-ahead log from before SQLite's last checkpoint;
- the coordinator's surviving replica;
- the checkpoints and the cache in the folders on this machine;
- a host in `sightings` whose join the log lacks;
- a loaded file that both members have, and that the log has not staged.

If one is ahead, the log is refused and left as it is, until the right file is back or the operator creates `log.sqlite-accepted`. A file that only one
member has proves nothing, since a kill before the load is staged leaves one. A host's replica that is ahead causes `log-lost`, as before.

**Test.** `tests/cases/store/older-wal-of-0-5-gives-older-table`, with each kind of trace, on the real 0.5.0.

**Cost.** None for a sound log, which opens by itself after a kill or a reboot.

## What remains

`tests/cases/store/older-wal-of-0-5-leaves-no-trace` is expected to fail: the lost commits are small edits, and every replica went with a reboot.

No fix is possible that still opens sound folders. 0.5.0 writes a small edit to the write-ahead log and nowhere else. That file cut at a commit, or put
back from the same use, is byte for byte what a power loss after that commit leaves. Without the file, the folder is what a clean stop at SQLite's last
checkpoint leaves, since 0.5.0 notes a clean stop nowhere. Only the files' times differ, and a copy of a sound folder changes those too. We tried asking
for the operator's word after every unclean stop. That refused sound folders, and still missed a deleted file.
