# After all disks had been put back, one later backup could overwrite two whole disks

**Found by** a tester of the operator's tools.

**Symptom.** All three disks went back to Monday, and the cluster confirmed a change. One disk was then restored from Wednesday's backup. It won the
next restart, and the confirmed change was gone without a report.

**Cause.** Disks are ranked by a generation that counted the restarts of all three. Putting all three back took the count back too.

**Fix.** A new generation is at least the wall clock's seconds since 2026. It still rises with each restart, so a wrong clock is no worse than the count was.

**Test.** `tests/cases/store/backup-from-before-a-restore-beats-two-whole-disks`.

**On the way.** Two of three disks agreeing on a history is no proof, since they may be the two old ones. If the clock goes back together with all three
disks, or was once far ahead, the old fault remained, until [generations got names](clock-once-ahead-lets-a-backup-win.md).

**Cost.** None.
