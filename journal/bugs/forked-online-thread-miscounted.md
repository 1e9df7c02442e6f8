# A forked qsbr thread was not counted as busy

**Found by** a tester who read the fix for forked readers, before any release had the fault.

**Symptom.** In the child, an online thread's count of busy processors was one too low, so it could ask
for room among the readers, and the count went negative when it went offline.

**Cause.** The fork handler that clears the count ran after the default domain's, which had just made the thread busy again.

**Fix.** The default domain registers that handler before its own.

**Test.** `UrcuFork.TheChildCountsItsOwnBusyProcessors`.

**Cost.** None expected.
