# An index that was linked late made another writer's change fail

**Found by** the test `Race.AKeyIsNeverInsertedTwice`, once, under ASan on a busy machine.

**Symptom.** With several writers, an insertion or a replacement was refused as "over the limit", though the cap was far away. Nothing was
changed or lost.

**Cause.** A writer that loses its turn while it begins a rebuild may still link its new index in the spare slot. `Rebuilder::start()` cleared that
slot, read it again, and took anything there for an index that the cap had refused to retire. A late link between the two reads looked the same.
The refusal reached the caller only if the change could not do without a new index, as after hundreds of lost turns with no rebuild ended.

**Fix.** Only a refused retirement refuses the start. A late link makes the holder's own link conflict, and the change is tried again.

**Test.** `WriterLocks.AnIndexThatIsLinkedLateRefusesNoChange`.

**On the way.** About 2,000 runs did not repeat it, also with threads put to sleep at random: a holder that sleeps between the two reads loses its
turn, and tries again. A short spin there that kept the turn made 24 runs of 25 fail, most with the first failure's very output. That failure did not
print its reason, so the match is the evidence that this was its cause.

**Cost.** None.
