# A remote client of a deleted table changed a later table of that name

- **Found by:** a tester of the clients.
- **Symptom:** A Python client's `if_revision` from the old table passed on the new one, and a running `rules apply` reached the new table once its server had restarted. A missing table was called `malformed`.
- **Cause:** Each call carried only the name.
- **Fix:** The first answer gives the table's id, and every later call carries it in `Scope.table_id`. A missing table has its own exception, and a failed call names its rejection in a trailer.
- **Test:** tests/cases/remote/remote-client-reaches-a-later-table.
- **Cost:** A Python program that makes its table anew needs a new `Client`.
