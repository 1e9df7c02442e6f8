# An interrupted restore in place opened torn, if the backup was the newer

**Found by** a tester of the host library.

**Symptom.** `dd conv=notrunc` or `rsync --inplace` stopped part way. The domain opened, and all 10,000 rules were wrong.

**Cause.** Only a count of openings that was ahead at the file's end was suspect. One that is ahead at the front is also what a killed opener leaves.

**Fix.** An opener stores its number at the front again, after the end has it. Both ends also have a word of the id. A file whose ends disagree is refused, and cannot be vouched for.

**Test.** `tests/cases/host/interrupted-restore-in-place-opens-torn`, and `Identity.AnInterruptedRestoreIsRefusedOverAnotherDomainThatWasOpenedAsOften`.

**Cost.** Three words in what was padding. A backup that an earlier release made has none of them, and is judged as before.
