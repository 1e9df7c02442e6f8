# The look for a stuck exit made a destructor's `poll` fail

**Found by** a tester of the fixes.

**Symptom.** A program with no signal handler got `EINTR`. No release had this.

**Cause.** [The signal that reads the registers](destructor-waits-for-closures-without-a-barrier.md) went to any thread that looped.

**Fix.** A loop that has been seen in any wait but a sleep gets no signal.

**Test.** `tests/cases/host/exit-probe-breaks-a-destructors-poll`.

**Cost.** Such a loop waits 15 s for its closures.

**Later.** 0.8.0 [deleted this detector](../closures-at-exit.md). The case now checks that closures run only for a barrier.
