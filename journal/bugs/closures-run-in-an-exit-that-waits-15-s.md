# Closures run beside a static destructor that waits for over 15 s (open)

**Found by** the author of [the fix that leaves it](destructor-waits-for-closures-without-a-barrier.md). 0.6.0 does the same in any exit of over 2 s.

**Symptom.** A destructor waits 25 s for a thread, and pending deleters run meanwhile. They could use an object that has been destroyed.

**Cause.** From outside, that wait is the same as a wait for the deleters beside an unrelated thread, which would never end. After 2 s, so is a lone thread's poll
that only a signal, another process, a counter off the stack or a clock that leaves no trace will end. A loop of brief sleeps counts as a wait, and so does
one that computes in registers alone if the program blocks or handles `SIGURG`. After 90 s any exit counts as stuck.

**Fix.** None can be exact, since it would have to decide whether a program halts. Call `barrier()` before `main` returns.

**Test.** `tests/cases/host/closures-run-in-an-exit-that-waits-15-s`, marked as open. One destructor waits, and one computes.

**On the way.** [Reading the registers](closures-run-beside-a-computing-destructor.md) protects a computation for 90 s. That limit cannot go: a loop that
counts its turns until the closures have run looks like one that counts to an end of its own, and would hang for good.

**Cost.** None.
