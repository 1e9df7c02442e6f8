# A remote client is refused although one of its servers holds the table (open)

- **Found by:** a tester who followed the manual.
- **Symptom:** `tables set --quota` fails through a first server that lacks the table. A writer has one edit refused when the table leaves its server.
- **Cause:** A change of tables begins its session without naming the table, so it takes the first server. An edit that is refused sends the client to the next server, and is not sent again.
- **Not fixed:** Both clients should send such a change again, which is safe because it was refused. Until then, repeat the edit, and set a quota through a holder.
- **Test:** tests/cases/remote/client-misses-the-holders-server, which is expected to fail.
