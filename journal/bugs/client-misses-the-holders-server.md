# A remote client was refused although one of its servers held the table

- **Found by:** a tester who followed the manual.
- **Symptom:** `tables set --quota` failed through a first server that lacked the table. A writer had one edit refused when the table left its server.
- **Cause:** Such a refusal sent the client on to its next server, but the change was not sent again.
- **Fix:** Both clients send it again, which is safe because it was refused. Of a stream they resend only the last changes, if all of those were refused so, and thus keep the order.
- **Test:** tests/cases/remote/client-misses-the-holders-server.
