# One client could end another's session

**Symptom.** A client with any write right could pass another's session to `Begin`, or end 512 of its own. The other's changes were then refused, with no effect, until it began anew.

**Cause.** A session is a position in the log, and the hosts kept one list of ended sessions for all clients.

**Fix.** They keep a list for each owner, which is the author up to any slash: the name that the server vouches for. Nothing need record whose a session is, since ending it ends it only for that owner.
Past 128 owners, the one with the oldest sessions gives up its row, and all sessions up to its newest count as ended. Only `ca.key` makes more names.

**Tests.** `test_a_client_cannot_end_anothers_session` in `Remote.Failover`, and `Tables.ASessionEndsOnlyForItsOwner`.
