# A host waited 30 s in a switch for a free that only it could release

**Found by** a tester of the rule table.

**Symptom.** With a table of a third of the heap and one replacement behind a paused host, a load took 31 s. When that host resumed, it held every
free for 30 s more.

**Cause.** The build waited for a barrier unless a rough sum said that it fitted, and that sum counted the last table even long after its free. The
barrier waited for the one gated free. Only the applier opens that gate, and it was waiting for the build.

**Fix.** The wait ends as soon as the heap's own figures have the room. `StagedFile::is_next` tells the replica that the applier is waiting, and then
it does not wait for a gate that is shut. If the build fails, the applier releases what it may and tries again.

**Test.** `tests/cases/classifier/resumed-host-holds-frees-30-s-in-a-switch`, and `Room.ASwitchThatIsNextDoesNotWaitForItsOwnFrees`.

**Cost.** A count of the heap every 0.2 s while a large load waits for frees.
