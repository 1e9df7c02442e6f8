# A DPDK id that came online while another thread registered it was unprotected

**Found by** a tester of the fixes.

**Symptom.** About 1 in 100 such registrations let an object be freed under its reader.

**Cause.** Each side read the other's flag before it wrote its own.

**Fix.** Each writes first, and the id's thread waits for a registration that is under way.

**Test.** `tests/cases/api/dpdk-register-races-with-online`.

**Cost.** An id that is not registered pays one atomic swap to go online, and one to go offline.
