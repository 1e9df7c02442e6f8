# A client over a second away cannot delete a busy table (open)

- **Found by:** a tester of the fix for [killed-callers-deletion-follows-an-edit](killed-callers-deletion-follows-an-edit.md), which caused it.
- **Symptom:** The deletion is refused, and the reason blames the loader's host.
- **Cause:** It goes as a load, and the root holds no writer for a client that far away. The root cannot tell such a client from a host that is behind.
- **Not fixed:** A longer hold would delay every writer by seconds, and a deletion with no hold may follow an edit that was sent after its caller's death. Stop the table's writers, or delete it from a host.
- **Test:** tests/cases/remote/distant-client-cannot-delete-a-busy-table, which is expected to fail.
