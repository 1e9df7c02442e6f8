# `handlers list` on a leaving host answered from an old log

**Found by** a reader of the code.

**Symptom.** On a host that was `leaving` and behind the log, it left out handlers that were waiting, and exited with 0.

**Cause.** [The earlier fix](handlers-list-empty-on-cut-off-host.md) waited for the log only while the host was `joined`, and left it to the agent to refuse
otherwise. But a host that is leaving is still a member, and the agent answered.

**Fix.** The client waits in every state in which the agent would answer.

**Test.** `tests/cases/members/handlers-list-stale-on-leaving-host`.

**Cost.** None.
