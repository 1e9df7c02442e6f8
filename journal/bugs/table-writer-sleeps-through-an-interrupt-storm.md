# A table's writer sleeps for as long as an interrupt storm lasts

**Found by** a tester of the core.

**Symptom.** A busy writer that took a signal every 30 µs met a rival once. It then made no change again, and held every free.

**Cause.** `std::this_thread::sleep_for` goes on with what the kernel says is left, and that includes the timer's slack of 50 µs. So each signal added more than had passed.

**Fix.** `host::sleep_for` keeps its own deadline. Every library sleeps through it, since a client's polls and an `open` had the same mistake.

**Test.** `tests/cases/classifier/table-writer-sleeps-through-an-interrupt-storm`.

**Cost.** None.

**On the way.** A raw system call got past the simulated clock of `WriterLocks.APausedHolderIsPassedWhenTheManualSays`, which hung. So the wait for the turn makes one `nanosleep`, and lets a signal end it.
