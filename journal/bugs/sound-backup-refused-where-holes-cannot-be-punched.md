# Sound backups were refused where holes cannot be punched

**Found by** a tester of the fixes, before any release had them.

**Symptom.** On ramfs, the backup of a domain that had been opened twice was taken for torn.

**Cause.** [Earlier openings' words](sparse-restore-over-an-unopened-backup.md) were never erased.

**Fix.** They are written only where the hole could be made.

**Test.** `tests/cases/host/sound-backup-refused-where-holes-cannot-be-punched`.

**Cost.** Such backups lack that sign.
