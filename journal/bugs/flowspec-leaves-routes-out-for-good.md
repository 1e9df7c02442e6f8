# The FlowSpec example left routes out for good if its table was missing for a moment

**Found by** a tester of clients and connectors.

**Symptom.** Routes that the daemon had before `tables create` never became rules.

**Cause.** The server called a missing table `malformed`, and the example remembered that as the route's fault.

**Fix.** A missing table is `no_table`, at which the example makes a new client and tries again. Renewals ask for the revision, so another writer's change brings a new load.

**Test.** `tests/cases/classifier/flowspec-leaves-routes-out-for-good`, which fails on 0.6.0.

**Cost.** None.
