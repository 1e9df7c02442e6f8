# A fencing program's children outlived it

**Found by** a reader of the code.

**Symptom.** After the root had given the program up, a tool that it had started could still power off a host which was back.

**Cause.** Only the program's own process was killed.

**Fix.** The program has a process group of its own, and the whole group is killed.

**Test.** `tests/cases/operator/fencing-programs-children-outlive-it`.

**Cost.** None. If the agent is killed outright, the kernel still ends only the program itself.
