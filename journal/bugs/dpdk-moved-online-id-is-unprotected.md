# A DPDK id that was online as its variable moved protected nothing

**Found by** a tester of the fixes, before any release had them.

**Symptom.** Once the old address held another variable, tokens were over at once.

**Cause.** In shared memory the id's place stayed with the old address's handle, and ended with it.

**Fix.** The new address's tokens also wait for the record of such an id, until its next call.

**Test.** `tests/cases/api/dpdk-moved-online-id-is-unprotected`.

**Cost.** Other processes do not wait for that record, so a variable that they share moves only with its ids offline.
