# A repeated `coordinators add` ignores another site (open)

**Found by** a tester of changes of coordinators.

**Symptom.** The command says "added", but the coordinator keeps its first site. Another address or port is refused.

**Cause.** `add_coordinator` compares only the port with the root's answer.

**Fix.** None has been made. It could compare the site too.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
