# One client can end another's session

**Symptom.** A client with any write right can pass another's session to `Begin`. The other's changes are then refused, with
no effect, until it begins anew. The shipped clients do that before their next change, and end only their own sessions.

**Cause.** A session is a position in the log, and nothing records whose it is.

**Not fixed.** A check in the server would not be enough. Hosts remember 512 ended sessions for all clients together, and count
older ones as ended, so a client could do the same by ending 512 of its own. A fix needs an owner in each record and load,
and a list for each owner in the domain and in snapshots.

**Test.** `test_a_client_cannot_end_anothers_session`, in `Remote.Failover`, is expected to fail.
