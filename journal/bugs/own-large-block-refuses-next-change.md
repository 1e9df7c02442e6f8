# A client's large change was refused for a block that it had just sent itself

**Found by** a reader of the code.

**Symptom.** A change of many rules got `kOutgrown`, although no load and no other writer was involved.

**Cause.** Such a change is counted by the blocks that its rules have on this host. The client's unanswered changes were not there yet.

**Fix.** The client remembers the blocks that it has sent, by number, until their receipts.

**Test.** `Rivals.ALargeChangeCountsTheBlocksThatItsClientHasJustSent`.

**Cost.** A lock for each change that gives a rule more than the least block.
