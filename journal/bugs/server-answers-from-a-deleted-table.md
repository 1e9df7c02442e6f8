# A server whose host lagged answered from a deleted table

- **Found by:** the tester who checked a recorded history.
- **Symptom:** After a table was made anew through another host, a new list said "there is no table", and a new watch gave the old table's changes.
- **Cause:** The server kept its connections by the table's name, and a kept one did not catch up.
- **Fix:** They are kept by id. A call with only a name gets a new connection, which catches up first.
- **Test:** tests/cases/remote/server-answers-from-a-deleted-table.
- **Cost:** A client that sends no id pays one commit of the log for each call on a named table.
