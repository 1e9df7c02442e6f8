# `rules` blamed a coordinator while the host's agent restarted

**Found by** a tester of the rule table.

**Symptom.** With no `--host`, a command exited at once with 2, as for a mistake: "coordinator0 is a coordinator".

**Cause.** The command fell back to any member that ran.

**Fix.** If a host has its folder on this machine, the command waits for its agent until the timeout, and then exits with 1.

**Test.** `tests/cases/classifier/rules-exit-2-while-hosts-agent-restarts`.

**Cost.** None.
