# Release 0.7.0 listed a table that had left its host as empty

- **Found by:** a tester who followed the manual.
- **Symptom:** Its `tables list` showed 0 rules at revision 0.
- **Cause:** A table keeps its slot when it leaves a host, so that handles work again when it returns. Release 0.7.0 lists every slot that has an id, vacant or not.
- **Fix:** While the table is away, its id lies in a word that release 0.7.0 does not read. To that release the host has no such table.
- **Test:** tests/cases/operator/old-command-lists-a-moved-table-as-empty.
