# A reader sees a restore under it before its process is aborted

**Found by** the author of [the fix that leaves it](restore-under-a-running-process.md).

**Symptom.** A block changes while a reader holds it.

**Cause.** The restore writes the very pages that the reader has mapped.

**Fix.** A restore is now [an import](../segment-exports.md), which never writes over a segment. A `dd` into the file is a write by a trusted user, which Linux cannot bar. The reader is now aborted at its
next section or safe point, and the case checks that. A section that is open during the write can still see it.

**Test.** `tests/cases/host/reader-sees-a-restore-before-it-is-aborted`.

**On the way.** These were tried on a mapped file of `/dev/shm` that a second handle had open. `dd` wrote the file after each.

| Way | Result |
|---|---|
| `F_SEAL_FUTURE_WRITE` | Refused, since the file has a name. It would also bar later openers |
| A lease, whose break would warn of the restore | Refused while another handle has the file open for writing |
| A mandatory lock | Linux has had none since 5.15 |
| Mode 0400 | Root's `dd` ignores it, and it would bar other users' openers as it bars their `dd` |

**Cost.** None.
