# `fork()` waited for a thread that was reading the topology

**Found by** a reader of the code.

**Symptom.** A `fork()` beside another thread's first `open` did not return until that had read the topology. If an allocator's fork handler had run first, that thread could never finish.

**Cause.** Our handler took the topology's mutex, so that no child inherited it or hwloc's own lock.

**Fix.** Nothing is locked for a fork. A child that finds the mutex held makes a new one, and does without hwloc.

**Test.** `Inheritance.AForkDoesNotWaitForAThreadThatIsReadingTheTopology`, which holds the thread up with a pipe in place of an allocator.

**Cost.** Such a child orders cores by number, and sets no memory policy. That affects only speed.
