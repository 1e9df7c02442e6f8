# On a host's own machine, `rules` exited at once with 2 while the agent restarted

**Found by** a tester of the operator's tools.

**Symptom.** The [earlier fix](rules-exit-2-while-hosts-agent-restarts.md) worked only beside a running coordinator.

**Cause.** The wait for the agent ended at the error that no agent runs at all.

**Fix.** It waits then too, if a host has its folder on the machine.

**Test.** `tests/cases/operator/rules-exit-2-on-a-hosts-own-machine`.

**Cost.** After `down`, a `rules` command takes its whole timeout to say that no agent answers.
