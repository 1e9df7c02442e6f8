# A DPDK variable that returned to an earlier address crashed

**Found by** a tester of the fixes, before any release had them.

**Symptom.** SIGSEGV, if another variable lay there meanwhile and this one was not used elsewhere. 0.6.0 crashes too.

**Cause.** Its marks matched that address again, but pointed into a handle that had ended.

**Fix.** What a variable points to is never freed. An ended processor leaves a watch that is always due, and the library then places the id again.

**Test.** `tests/cases/api/dpdk-variable-moved-back-crashes`.

**Cost.** About 100 bytes stay allocated for each id that was online in a variable that has ended. Going online or offline takes one more load. The inlined call is unchanged.
