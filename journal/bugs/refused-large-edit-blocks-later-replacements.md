# A refused change with a large block makes its client's later replacements fail

**Found by** a tester of the clients.

**Symptom.** After a refused insertion of 1 MiB under a cap of 1 MB, the same `RuleClient` could not replace the table's only rule, of 64 bytes.

**Cause.** A replacement counts for the largest block that its client knows of. The client remembered every block that it had sent until the next load, whatever became of the change.

**Fix.** A block counts while its change is on its way, and is remembered only if that change took effect or may have. `RuleClient::encode` hears no receipt, so it still remembers at once.

**Test.** `tests/cases/classifier/refused-large-edit-blocks-later-replacements`.

**Cost.** One more atomic load for each change, and one more node of a set for each edit on its way that gives a block's size.
