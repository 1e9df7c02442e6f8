# A remote wait outlived its client

**Symptom.** `Wait` went on after its client had gone or was revoked, and `gracetree serve` could not stop meanwhile. Each kept one of the
server's 1,000 threads for the timeout that the client had asked for, which may be 49 days.

**Cause.** The server waited in one call.

**Fix.** Every 0.2 s it checks that the call is still wanted and allowed.

**Test.** `test_a_wait_ends_with_its_client_or_its_server`, in `Remote.Rights`.
