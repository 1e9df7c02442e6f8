# A fencing program's children outlived an agent that was killed

**Found by** a reader of the code.

**Symptom.** After `SIGKILL` of the root's agent, a command that the program had started ran on.

**Cause.** The kernel ends only the agent's own child.

**Fix.** The agent holds a pipe whose closing has the kernel send `SIGKILL` to the program's process group.

**Test.** `tests/cases/operator/fencing-programs-children-outlive-a-killed-agent`.

**Cost.** Two descriptors for each program that runs.
