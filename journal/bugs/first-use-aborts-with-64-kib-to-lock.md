# The first RCU call aborted after `mlockall(MCL_FUTURE)`, under `ulimit -l` of 64 KiB

**Found by** a tester of [the fix for the usual limit](locked-memory-aborts-first-use.md). A program that only reads and waits runs there on liburcu.

**Symptom.** `rcu_register_thread` ended the program with an `Error` that named `ulimit -l`.

**Cause.** The flag that `fork()` wipes had a mapping of 64 KiB, which took all the room. The unlocked mapping then lacked the one page that it grows from.

**Fix.** The flag takes one page.

**Test.** `tests/cases/api/first-use-aborts-with-64-kib-to-lock`.

**On the way.** Under such a limit `malloc` cannot grow its heap either, and the first use needs some of it. That was [another bug](first-use-aborts-when-malloc-cannot-grow.md).

**Cost.** None.
