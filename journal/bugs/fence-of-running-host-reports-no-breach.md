# Fencing a running host gave no breach

**Found by** A tester of membership.

**Symptom** The agent killed its readers and exited, and the root reported nothing.

**Cause** The agent ended before its state machine had told any coordinator.

**Fix** It closes the domain and kills the readers at once, but exits only when a root has refused it, or after ten
tries.

**Test** `tests/cases/members/fence-of-running-host-reports-no-breach`.

**Cost** With no root, the exit comes up to 5.5 s later.
