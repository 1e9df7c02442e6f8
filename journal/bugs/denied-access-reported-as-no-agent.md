# `rules` took "Permission denied" for a missing agent

**Found by** a tester of [the fix](rules-exit-2-on-a-hosts-own-machine.md) that caused it.

**Symptom.** Run as the wrong user, a `rules` command waited its whole timeout, and then advised `gracetree up` while the agent ran.

**Cause.** The wait for a restarting agent swallowed every error of looking for one.

**Fix.** An error of looking ends the command at once. Only finding no agent is waited out.

**Test.** `tests/cases/operator/denied-access-reported-as-no-agent`.

**Cost.** One more connection to each local agent as a command starts.
