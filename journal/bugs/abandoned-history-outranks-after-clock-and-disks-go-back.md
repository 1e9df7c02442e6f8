# After all disks and the clock had gone back, a disk of the abandoned history outranked the others

**Found by** a reader of the code.

**Symptom.** All disks were put back, and so was the clock. A rule was confirmed. One disk was then restored from a backup of the history that had been given
up, and the rule was gone.

**Cause and fix.** Those of [clock-once-ahead-lets-a-backup-win.md](clock-once-ahead-lets-a-backup-win.md).

**Test.** `tests/cases/store/abandoned-history-outranks-after-clock-and-disks-go-back`.

**Cost.** These disks look just like two old ones and a whole one under a right clock. So the coordinators wait until the operator moves one side away.
