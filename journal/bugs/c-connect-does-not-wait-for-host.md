# `gracetree_rules_connect` did not wait for a starting host

**Found by** a tester of the classifier's clients.

**Symptom.** With no host's name it failed at once if the host's agent was not yet running.

**Cause.** It took the first running member, once, even a coordinator.

**Fix.** It looks for a host of this machine that has joined, until the timeout.

**Test.** `tests/cases/classifier/c-connect-does-not-wait-for-host`.

**Cost.** With no agent at all, the call fails only at its timeout.
