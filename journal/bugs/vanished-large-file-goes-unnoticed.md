# A vanished file of `archive/large` went unnoticed, and `down` then dropped the last copy

**Found by** a reading of the stores, and shown with the real programs.

**Symptom.** With one such file removed under three running coordinators, `status` showed nothing, and a plain `down` removed every replica. At the next start all three set their whole archives aside, and the rules were gone.
A file that was removed under one coordinator was not copied again until a restart, though it showed `standby`.

**Cause.** An archive looked for its files only when it was opened, and the check behind `holds_data` knew only `log.sqlite`.

**Fix.** That check now covers the files. The archiver looks for them at each pass, and copies a missing one by itself. If no peer has it, the coordinator stays `starting`, names the file, and keeps its other batches.
A damaged file still sets the archive aside, as a damaged row does.

**Test.** `Deposits.ACoordinatorSaysThatAFileHasVanishedAndCopiesItAgain` and `Deposits.AFileThatNoDiskHasCostsNoOtherBatch`.
`ArchivedFiles.OneThatIsDamagedOrMissingIsNoticed` now expects the missing file to be named, and no read to pass it, where it expected the archive not to open.
