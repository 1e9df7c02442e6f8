# A `Writer` could edit one host's copy of a cluster's table

**Found by** a tester of clients and connectors.

**Symptom.** That host had other rules and another revision than the rest from then on, with no report.

**Cause.** `Writer` did not ask whose table it was given.

**Fix.** Its constructor throws for a table that the shipped agent keeps.

**Test.** `tests/cases/classifier/writer-on-a-hosts-table-splits-the-replicas`, which failed before.

**Cost.** None.
