# Closures ran beside a static destructor that waited for over 15 s

**Found by** the author of [the fix that left it](destructor-waits-for-closures-without-a-barrier.md). 0.6.0 does the same in any exit of over 2 s.

**Symptom.** A destructor waited 25 s for a thread, and pending deleters ran meanwhile. They could use an object that had been destroyed.

**Cause.** The library ran closures once the exit seemed stuck without them. From outside, that wait is the same as a wait for the deleters.

**Fix.** [The guess is gone](../closures-at-exit.md). During an exit, closures run only for a barrier.

**Test.** `tests/cases/host/closures-run-in-an-exit-that-waits-15-s`. One destructor waits, and one computes for 2 minutes.

**Cost.** A destructor that waits for closures without a barrier now hangs, with a message.
