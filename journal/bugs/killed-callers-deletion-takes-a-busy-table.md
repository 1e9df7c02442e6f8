# A dead caller deleted the successor of a busy table

- **Found by:** a tester of the fix for [killed-callers-deletion-takes-a-later-table](killed-callers-deletion-takes-a-later-table.md).
- **Symptom:** On a slow link, a caller was killed after its last answer. The table was made anew and edited, and the dead caller then deleted it.
- **Cause:** So that a table which is never still can be deleted, the server grew more patient with each question. That also excused a change of the table's id.
- **Fix:** After a change of the id, the server always asks again.
- **Test:** tests/cases/remote/killed-callers-deletion-takes-a-busy-table.
- **Cost:** None.
