# A repeated `coordinators add` ignores another site

**Found by** a tester of changes of coordinators.

**Symptom.** The command says "added", but the coordinator keeps its first site. Another address or port is refused.

**Cause.** `add_coordinator` compares only the port with the root's answer.

**Fix.** Another site is refused.

**Test.** The case of this name.

**Cost.** None.
