# During `log-lost`, a writer times out and is not refused (open)

**Found by** a tester.

**Symptom.** The root reports `log-lost`, and says that writers are refused. A writer on a host that follows the shorter log waits for its timeout, and gets `unknown`.

**Cause.** The root logs no records meanwhile, but tells no host. So the host sends the record, and can then no longer refuse it.

**Fix.** None. The root would have to tell its hosts. The verdict is true.

**Test.** The case `writers-time-out-during-log-lost` is expected to fail.

**Cost.** None.
