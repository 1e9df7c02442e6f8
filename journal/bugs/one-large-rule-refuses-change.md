# A change of one large rule and many small ones was refused

**Found by** a tester.

**Symptom.** A change of 1 MiB and 999 rules of 64 bytes was refused as passing a cap of 64 MiB.

**Cause.** A record had one block size for all its replacements, so each counted as the largest.

**Fix.** Such a change counts each rule's own block. The record says how much it counted beyond the common size, and the judge holds it to that sum.

**Test.** The case `one-large-rule-refuses-change` and `Price.TheJudgeTakesNoMoreThanWasCounted`.

**Cost.** Those records have format 6.
