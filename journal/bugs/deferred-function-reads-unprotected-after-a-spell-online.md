# A deferred function's read was unprotected once it had been online and offline

**Found by** a tester of [the fix for deferred functions](qsbr-deferred-function-blocks-grace-periods.md). It was never released.

**Symptom.** With qsbr, a deferred function called a routine that went online and offline, and then read freed data under `rcu_read_lock`.

**Cause.** Every change of state cleared the flag that makes `rcu_read_lock` go online, and only a wait set it again.

**Fix.** The flag is set whenever a thread that runs deferred functions goes offline.

**Test.** `tests/cases/api/deferred-function-reads-unprotected-after-a-spell-online`.

**On the way.** The next tester found that unregistering still left the flag clear. It now sets it too, and the case tries both.

**Cost.** None.
