# Another user's file aborted the metrics server

**Found by** a tester of segments.

**Symptom.** It also made `status` and `down` fail.

**Cause.** `Domain::list` threw on a file under a lease.

**Fix.** It passes over another user's file that is under a lease. A listing that fails for another reason is
one of a sample's failures, and no longer an exception in the server's thread.

**Test.** `tests/cases/host/other-users-file-aborts-metrics`.

**Cost.** None expected.
