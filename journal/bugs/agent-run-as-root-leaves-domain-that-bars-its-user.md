# An agent that the wrong user started left a domain that kept the right one out

**Found by** a tester of the operator's tools.

**Symptom.** `sudo gracetree agent` was refused in another user's folder, but had made the domain as root. The owner's agent could neither open nor remove it.

**Cause.** The folder's owner was checked only after the domain was opened.

**Fix.** It is checked before.

**Test.** `tests/cases/operator/agent-run-as-root-leaves-domain-that-bars-its-user`.

**Cost.** None.
