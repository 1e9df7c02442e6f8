# A DPDK variable that moved back lost an id that had gone online meanwhile

**Found by** a tester of the fixes, before any release had them.

**Symptom.** Once the other address was reused, a token was over under that reader.

**Cause.** The first address's handle was still there, and watched only the ids that were online when it was made.

**Fix.** Each of a domain's handles in a process watches the records of ids that are online at the others' addresses.

**Test.** `tests/cases/api/dpdk-variable-moved-back-frees-under-an-online-id`.

**Cost.** A check of a variable that has moved reads every id's record.
