# A client counted the packets of a deleted table

- **Found by:** the recorded history.
- **Symptom:** A `RuleClient` outlived its host's domain, and its table was then deleted. `counters()` gave an answer, with no packets, where `list()` failed.
- **Cause:** When the new domain lacked the table, the client fell back on its handle in the old domain, where the table still existed.
- **Fix:** `counters()` opens the table by name in the present domain and compares the ids, as `list()` does.
- **Test:** tests/cases/remote/old-client-counts-a-deleted-table.
- **Cost:** None.
