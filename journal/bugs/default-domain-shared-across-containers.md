# Two containers shared a default domain

**Found by** a tester of the clients and connectors.

**Symptom.** Each ran as process 1 with one `GRACETREE_DOMAIN`, and waited for the other's readers.

**Cause.** The claim on the name was a bare process id.

**Fix.** It also has the pid namespace, and a claimant is taken for gone only in its own.

**Test.** `tests/cases/api/default-domain-shared-across-containers`.

**Cost.** None expected.
