# `handlers list` on a cut-off host said that none waited

**Found by** a tester of the operator's tools.

**Symptom.** It printed "no handler is waiting", and exited with 0, while three did.

**Cause.** The agent answered from its own ledger, however old.

**Fix.** `pending_handlers` and `drop_handlers` first ask the root where the log ends, and wait until this host has it.
Otherwise they fail.

**Test.** `tests/cases/members/handlers-list-empty-on-cut-off-host`.

**On the way.** Catching up by an empty record was rejected: the list is needed most when writers are refused.

**Cost.** The list needs a root.
