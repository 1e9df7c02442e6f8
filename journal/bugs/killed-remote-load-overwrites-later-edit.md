# A killed remote load replaced an edit that was confirmed after the kill

- **Found by:** a tester of the clients.
- **Symptom:** `rules load --server` was killed after its upload. A later `rules insert --wait` said "in force", and then the dead load switched and the rule was gone.
- **Cause:** The root logs a switch only once the loader has confirmed the log's last record. The loader was the server, which lived on and confirmed.
- **Fix:** The call `Switch` passes each such question to the client, and the server confirms only after the answer (`LoadOptions::confirm`). Cancellation alone would not do, since it can arrive late or never. The commands and Python use it for loads and rollbacks. `Load` and `RollBack` stay for other clients, and end on cancellation.
- **Test:** tests/cases/remote/killed-remote-load-overwrites-later-edit.
- **Cost:** Writers are held for a round trip to the client before a remote switch. New clients need new servers for loads and rollbacks.
