# A load made while hosts were being added never came into force

**Found by** A tester of the operator's tools.

**Symptom** A host that had not yet been restarted logged `vector::_M_range_check`, never got the file, and held every
free.

**Cause** A coordinator named the new host as its source. The index was beyond the old host's cluster file, and the
exception ended each round before the source could be reported as failed.

**Fix** Such a source counts as one that failed, so the tree gives the next.

**Test** `tests/cases/store/load-stuck-while-adding-host`.

**Cost** None expected.
