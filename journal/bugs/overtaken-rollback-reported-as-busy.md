# An overtaken rollback read as overload

**Found by** a tester of the clients and connectors.

**Symptom.** Its receipt had `kBusy` and no rejection, which invites a retry that undoes the rival's load.

**Cause.** Every refused load was given `kBusy`, and its verdict was dropped.

**Fix.** The receipt keeps the verdict, and `LoadReceipt::refusal` carries the true outcome.

**Test.** `tests/cases/classifier/overtaken-rollback-reported-as-busy`.

**Cost.** The loader's local wire is version 2.
