# A handler that went online inside `synchronize_rcu` ended its own section of another flavour

**Found by** a reader of [the fix](online-handlers-starve-grace-periods.md) that caused it. It was never released.

**Symptom.** A signal landed in a qsbr thread's wait. The handler took a memb read lock and was online for a moment. Its object was freed under that lock,
and a lost exit was reported.

**Cause.** Inside another call a read lock is an interrupt of the thread's processor. That fix let a handler in a wait change the processor's mode, and
such a change takes every open interrupt for one whose exit was lost.

**Fix.** While an interrupt is open, or is being entered or left, a handler goes online with no place, as it does inside any other call. One that was
online first goes offline under a guard, which hands the section on to the interrupt.

**Test.** `tests/cases/api/online-handler-in-a-wait-ends-own-section`, with both orders.

**Cost.** A handler that goes online under such a read lock is seen by the stall detector only for as long as it holds the lock.

A tester of the core found the same bug independently.
