# `up` says that a member stopped, just after a killed `up` (open)

**Found by** a tester of the fixes to `up`. It is older than those.

**Symptom.** `up` is killed within a few milliseconds of starting an agent, and is run again at once. It exits with 2 and "coordinator0 stopped", though
that agent runs. The next `up` succeeds. It showed in 65 of 115 aimed tries, and in 1 of 142 kills at random moments.

**Cause.** The first agent has not locked its folder yet, so a second is started. One of them exits with "already running", and `up` takes any exit of its child for a failure.

**Fix.** None. Ignoring that exit while another process holds the folder has not been tried.

**Test.** `tests/cases/operator/up-fails-just-after-a-killed-up`, which is expected to fail.

**Cost.** None.
