# A revoked client's loads went on replacing the table

- **Found by:** a tester of the clients.
- **Symptom:** Loads that waited their turn were logged up to 11 s after the server had begun to refuse the certificate.
- **Cause:** Each handler checked the rights where its author had thought of it, and `Load` and `RollBack` never did while they ran.
- **Fix:** Every handler runs under a `Call`, which a sweep stops five times a second if its certificate is no longer good. A stop closes the loader, so the agent aborts the load. The verdict is `unknown`, since the switch may have been on its way.
- **Test:** tests/cases/remote/revoked-clients-calls-go-on.
- **Cost:** None.
