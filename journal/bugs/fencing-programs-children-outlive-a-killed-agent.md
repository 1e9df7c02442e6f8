# A fencing program's children outlive an agent that is killed (open)

**Found by** a reader of the code.

**Symptom.** After `SIGKILL` of the root's agent, a command that the program had started runs on.

**Cause.** The kernel ends only the agent's own child.

**Fix.** None. It would take a process that watches the agent. Run the agent under its unit, whose control group ends them, or `exec` the command.

**Test.** `tests/cases/operator/fencing-programs-children-outlive-a-killed-agent`, marked as open.

**Cost.** None.
