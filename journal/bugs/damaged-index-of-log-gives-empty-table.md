# A damaged index made a lone coordinator's log look empty

**Found by** a test that zeroed one sector of `log.sqlite` after another.

**Symptom.** The sector with the entries of SQLite's index read as zeros. The coordinator began a new log over the old one, and a rebooted host served an empty table.
Only a replica that had survived raised `log-lost`.

**Cause.** SQLite reports no error for such an entry. It found no head, which is how a new log looks.

**Fix.** A store with no head must have no rows, which is checked without the index. Otherwise it is damaged: nothing is written, and `status` says so. An archive is set aside.

**Test.** `tests/cases/store/damaged-index-of-log-gives-empty-table`.

**Cost.** None. The only coordinator then [copies its log without the index](zeroed-index-of-old-batches-hides-the-head.md).
