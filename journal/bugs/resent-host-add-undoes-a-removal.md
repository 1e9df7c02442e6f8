# A remote `host add` was made twice

- **Found by:** a developer, looking for other calls that are sent again.
- **Symptom:** After a lost answer the command went to the next server, and added a host that had been removed meanwhile.
- **Cause:** The client repeated the call as it does a read, and the server read the last removal anew.
- **Fix:** The client finds a server with a read, and sends the change again only if the server says that it has not begun. Otherwise the command fails, and says that the hosts may have been added.
- **Test:** tests/cases/remote/resent-host-add-undoes-a-removal.
- **Cost:** One more round trip. After a lost answer the operator runs the command again.
