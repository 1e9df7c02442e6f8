# A paused `host remove` stopped a later host's agent

**Found by** a tester of the fixes.

**Symptom.** The log kept the later host, but the command stopped its agent and dropped it from the cluster file.

**Cause.** Both steps went by the name.

**Fix.** The root answers with the id that it removed. The command reads the file again, and leaves a higher id alone.

**Test.** `tests/cases/operator/resent-host-remove-removes-a-successor`, whose commands share one cluster file.

**Cost.** None.
