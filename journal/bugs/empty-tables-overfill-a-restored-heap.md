# Empty tables overfilled a restored heap

**Symptom.** With 186 new tables in a heap of 256 MiB, a host that started from a checkpoint never joined: "the heap is full".

**Cause.** The room counts no index for a named table until its first change, but a restore built one for every table.

**Fix.** A restore leaves such a table as it was created.

**Test.** `Room.ForEmptyTablesIsEnoughToRestoreThem`.
