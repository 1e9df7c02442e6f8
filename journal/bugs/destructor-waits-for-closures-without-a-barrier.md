# A static destructor that waited for closures without a barrier hung

**Found by** the author of [the fix that caused it](closures-run-beside-destructors.md).

**Symptom.** A pool's destructor waited until its deleters had run, and never returned. On 0.6.0 it returns after 2 s.

**Cause.** No closure began during exit without a barrier.

**Fix.** Closures and handlers run once the exit seems stuck. After 2 s that means that every thread is blocked with no time limit, or that the exiting one goes
round a loop and comes back to the same stack and registers. A loop that counts differs in those, and one that reads the clock usually leaves the reading on its
stack. Any other wait is taken for stuck after 15 s, and any exit after 90 s.

**Test.** `tests/cases/host/destructor-waits-for-closures-without-a-barrier` and `destructor-blocks-until-its-closures-run`.

**On the way.** Running the pending closures before the first destructor would run them after `main`'s own objects have gone.

**Cost.** Some waits take 15 s, where 0.6.0 took 2. Up to six sleeps of a looping destructor are cut short by `SIGURG`.
[A long wait for something else](closures-run-in-an-exit-that-waits-15-s.md) also lets closures run.

**Later.** 0.8.0 [deleted this detector](../closures-at-exit.md). The case now checks that closures run only for a barrier.
