# The wrong user's agent still kept the right one out, if the member had no folder

**Found by** a tester of the stores.

**Symptom.** `sudo gracetree agent` was refused, but left root's folder and domain, and the owner's `up` failed.

**Cause.** The agent made the folder, so the check of its owner passed. That of the self-issued certificates came after the domain was opened.

**Fix.** The certificates' folder is checked first.

**Test.** `tests/cases/operator/first-agent-run-as-root-bars-its-user`.

**Cost.** None.
