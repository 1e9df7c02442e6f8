# A killed client of 0.6.0 replaced a later edit

- **Found by:** the developer of `Switch`, as a known issue.
- **Symptom:** A load, rollback or deletion reached the server after its caller's death and a later, confirmed edit, and replaced that edit.
- **Cause:** `Load`, `RollBack` and `DeleteTable` ask their caller nothing, and the connection's end may come late or never.
- **Fix:** The server remembers each table's revision at its last answer under each session, which the caller must have outlived. Such a call is refused if another writer has changed the table since. For a load or rollback it checks that again at each of the root's questions. A call with no session has asked for no order, and is made as before.
- **Test:** tests/cases/remote/killed-old-clients-load-overwrites-later-edit.
- **Cost:** A client of 0.6.0 cannot load, roll back or delete a table that others keep changing. It is told to upgrade. The server keeps 16 bytes a table for each of 8,192 sessions.
- **Why the cost stays:** To replace an edit, the server needs a sign of life that the edit precedes, and such a client's calls say nothing after the request. Its HTTP/2 pings do go on, but gRPC shows them to no handler. They also come once a second, so every writer would be held for two.

**Since 0.8.0** the server no longer has the calls that asked no questions, so this code and its case are gone. A client of 0.6.0 gets `UNIMPLEMENTED`, and changes nothing.
