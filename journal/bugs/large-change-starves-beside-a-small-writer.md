# A large change was undone for ever by a small writer

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** With no fault, `apply` of 8,192 edits to a table of your own did not return while its thread shared a core and another writer was active.

**Cause.** A turn that is longer than the scheduler's slice is always preempted for over 0.2 ms, so the rival took it. The back-off went only by the taker's own losses.

**Fix.** A writer that has lost two turns in a row marks its next as slow, as a large rebuild does, and is then passed only after 26 ms.

**Test.** The case `classifier/large-change-starves-beside-a-small-writer`.

**Cost.** Such a writer, if it is really paused, holds others up for 26 ms. One that is kept off its core for longer than that in every try is still passed each time.
