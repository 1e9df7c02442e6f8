# Expiries alone refused the load of a client of 0.6.0

- **Found by:** a tester of the fix for [killed-old-clients-load-overwrites-later-edit](killed-old-clients-load-overwrites-later-edit.md), which caused it.
- **Symptom:** With 50 expiries a second and no other writer, the load was tried until its timeout, and refused.
- **Cause:** The server gave the load a condition on the revision, which any expiry during the build broke.
- **Fix:** The server answers the root's questions in the client's place, as long as only expiries have changed the table.
- **Test:** tests/cases/remote/expiries-refuse-an-old-clients-load.
- **Cost:** A call for the agent's status at each question.

**Since 0.8.0** the server no longer has the calls that asked no questions, so this code and its case are gone. A client of 0.6.0 gets `UNIMPLEMENTED`, and changes nothing.
