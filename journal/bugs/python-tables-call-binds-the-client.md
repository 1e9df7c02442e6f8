# A Python client could not fill the table that it had just created

- **Found by:** a tester of the fixes.
- **Symptom:** After `tables()`, `delete_table` and `create_table`, a load was refused as `no_table`. No release had this.
- **Cause:** A list of the tables binds the client, since its revision may come back as `if_revision`.
- **Fix:** The client's own `create_table` undoes that, if the client has never read or changed the earlier table.
- **Test:** tests/cases/remote/python-tables-call-binds-the-client.
- **Cost:** None.
