# A rollback overtook its client's earlier changes

**Found by** a tester of the clients and connectors.

**Symptom.** Changes that were submitted before `roll_back` took effect after it, on the restored table.

**Cause.** A rollback goes through the loader's socket, and nothing ordered it after the client's records.

**Fix.** It first sends an empty change through the same client, and waits for its verdict. Unless that is applied, the rollback is refused.

**Test.** `tests/cases/classifier/rollback-overtakes-own-changes`.

**On the way.** At first a flood of the client's own had that empty change refused as busy. It is now tried again until the timeout.

**Cost.** One more commit for each rollback.
