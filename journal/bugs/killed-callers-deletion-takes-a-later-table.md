# A dead caller deleted a later table

- **Found by:** a developer, looking for other calls that outlive their callers.
- **Symptom:** A delayed `DeleteTable` deleted a table that had been edited, or made anew, after its caller was killed.
- **Cause:** The call went by the name alone, whenever it arrived.
- **Fix:** The commands and Python make and delete tables through `Switch`. The server asks until an answer is newer than the table's last change. For a table that is never still, an answer within a few of the link's round trips is enough, so an edit in that time [can still be lost](dead-callers-edit-arrives-late.md). A tester showed that this let a table that was made anew pass too, which it no longer does. From there the record travels as a local command's does.
- **Test:** tests/cases/remote/killed-callers-deletion-takes-a-later-table, and killed-callers-deletion-takes-a-busy-table beside it.
- **Cost:** A round trip to the client and two empty records for each such call, and a few more for a busy table. A new client needs a new server for these calls.
