# A process took the clock that it had set for its children

**Found by** a reader of the code.

**Symptom.** After `unshare(CLONE_NEWTIME)` and an offset of a day, the process's next `open` put its own instants a day behind those of the domain's other processes.

**Cause.** `/proc/self/timens_offsets` describes the namespace that children will get.

**Fix.** While the two namespaces differ, the offset that is known stands: 0 in the machine's own, or what an earlier `open` read. With neither, a named domain is refused.

**Test.** `Inheritance.AProcessDoesNotTakeTheClockThatItHasSetForItsChildren`.

**Cost.** Two `stat` calls in each `open`.
