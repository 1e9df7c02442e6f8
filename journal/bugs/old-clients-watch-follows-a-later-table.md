# The watch of a deleted table's client followed a later table

- **Found by:** the tester who checked a recorded history.
- **Symptom:** `RuleClient::watch` gave the new table's revision 2 as the change after the old table's revision 1.
- **Cause:** It opened the table by name.
- **Fix:** It checks the id, as `list` does. So does `counters`, which gave a deleted table's as empty.
- **Test:** tests/cases/remote/old-clients-watch-follows-a-later-table.
- **Cost:** None.
