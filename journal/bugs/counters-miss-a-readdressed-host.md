# Counters miss a host that has a new address (open)

**Found by** a tester of changing hosts' addresses.

**Symptom.** A host of the cluster file returns at a new address, while the other members run with the old file. It joins and takes changes,
but `rules counters` leaves it out and names it as missing.

**Cause.** By reading, `Directory::find` in cluster/io/directory.cpp prefers the file's address to the log's.

**Fix.** None yet.

**Test.** `tests/cases/operator/counters-miss-a-readdressed-host`, which is expected to fail.
