# A DPDK id that went offline while another thread unregistered it held tokens from its next registration

**Found by** a tester of fixes.

**Symptom.** Tokens waited for an offline id until its next call.

**Cause.** The unregistration moved the mark of being online to another field, after the id's own thread had cleared that.

**Fix.** The second field is gone. [An unregistration leaves the mark alone](dpdk-registration-by-another-process-crashes-the-worker.md), unless the id's process has died.

**Test.** The case of this name.

**Cost.** None.
