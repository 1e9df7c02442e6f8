# Release 0.7.0 lists a table that has left its host as empty (open)

- **Found by:** a tester who followed the manual.
- **Symptom:** Its `tables list` shows 0 rules at revision 0.
- **Cause:** A table keeps its slot when it leaves a host, so that handles work again when it returns. Release 0.7.0 lists every slot, vacant or not.
- **Not fixed:** The slot would need a name that the old release passes over. Use the new command.
- **Test:** tests/cases/operator/old-command-lists-a-moved-table-as-empty, which is expected to fail.
