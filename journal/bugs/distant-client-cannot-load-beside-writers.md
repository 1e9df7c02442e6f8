# A distant client could not load beside writers

- **Found by:** the developer of the remote calls.
- **Symptom:** With a round trip over 100 ms, every remote load or rollback was refused after 6 to 11 s while any table was being edited.
- **Cause:** The agent called a loader late after 100 ms, which suits a local one, and the root holds no writer for a late loader. A server's loader asks its client.
- **Fix:** A loader is also allowed one and a half times its quickest answer so far, up to 1 s in all.
- **Test:** tests/cases/remote/distant-client-cannot-load-beside-writers.
- **Cost:** Writers are held for up to two round trips to such a client.
