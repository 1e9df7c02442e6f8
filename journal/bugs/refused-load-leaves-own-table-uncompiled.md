# A load that was refused during a reader's stall left a table of your own uncompiled

**Found by** a tester of the fix of [compiled-form-refuses-an-own-load](compiled-form-refuses-an-own-load.md), which caused it.

**Symptom.** After the refusal, lookups took four times as long until the table changed. In a roomy heap, each try retired another compiled form, and so used up the cap.

**Cause.** The builder dropped the form although the stall kept it from being freed. The next compilation then found no room.

**Fix.** The builder drops the form only if a grace period has just passed within 1 s. A stall that begins between that grace period and the form's own, and lasts 2 s, can still have the old effect.

**Test.** `ForestBesideALoad.StaysWhileAReaderWouldKeepItsRoom`, and the case of this name.

**Cost.** A load that finds the heap full waits for one more grace period.
