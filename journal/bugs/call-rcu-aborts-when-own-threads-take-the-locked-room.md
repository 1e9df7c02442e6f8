# `call_rcu` aborted under `mlockall(MCL_FUTURE)`, with a limit that suits liburcu

**Found by** a tester of the host library.

**Symptom.** With `ulimit -l` at 8 MiB and stacks of 2 MiB, the first `call_rcu` could not start its helper.

**Cause.** The library's other threads had taken the room, and only they could [fall back on an unlocked stack](barrier-hangs-under-locked-memory.md).

**Fix.** A helper falls back too.

**Test.** `tests/cases/api/call-rcu-aborts-when-own-threads-take-the-locked-room`.

**Cost.** The program may join a helper itself, so such a stack is never unmapped. Each start of a helper past the limit keeps one, with the pages that
it has touched. The library's threads still take locked room while there is some, which the program's later threads then lack.
