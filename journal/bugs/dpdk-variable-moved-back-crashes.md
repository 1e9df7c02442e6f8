# A DPDK variable that returns to an earlier address crashes (open)

**Found by** a tester of the fixes, before any release had them.

**Symptom.** SIGSEGV, if another variable lay there meanwhile and this one was not used elsewhere. 0.6.0 crashes too.

**Cause.** Its marks match that address again, but name a handle that has ended.

**Fix.** None was tried. The inlined calls would need a mark that changes with each `init` of an address.

**Test.** `tests/cases/api/dpdk-variable-moved-back-crashes`, marked as open.

**Cost.** None.
