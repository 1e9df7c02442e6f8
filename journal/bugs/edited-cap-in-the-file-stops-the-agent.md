# An agent did not restart once its file's cap was raised

**Found by** a tester of the cluster.

**Symptom.** After the operator made the file agree with `settings set retired_limit_bytes`, the agent exited at its next start, and its host held every free.

**Cause.** `Config::open_domain` compared the file's cap with the domain's, though the log's is the one that counts.

**Fix.** That comparison is gone.

**Test.** `tests/cases/operator/edited-cap-in-the-file-stops-the-agent`, which fails on 0.6.0.

**Cost.** None.
