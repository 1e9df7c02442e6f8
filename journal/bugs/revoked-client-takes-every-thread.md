# A revoked client could hold every thread of a server

- **Found by:** a tester of the clients.
- **Symptom:** 1,050 `Apply` streams with no message shut out every other client, even though their certificate was revoked.
- **Cause:** The handler read before it checked the certificate, and nothing ended a handler that waited for its client.
- **Fix:** A `Call` is admitted before any read, and the sweep cancels it after a revocation. Past the limit on calls, a tenth more are kept for clients that have few.
- **Test:** tests/cases/remote/revoked-client-takes-every-thread.
- **Cost:** None.
