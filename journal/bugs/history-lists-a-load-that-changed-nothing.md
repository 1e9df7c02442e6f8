# A rule's history lists a load that left the rule as it was

**Found by** the independent check of 0.8.0's promises, in the plays `three` and `five`.

**Symptom.** `rules history NUMBER` lists a load, with an old line and a new line that are the same.

**Cause.** The rule had once had a long comment, and had kept that block. The load gave it a smaller one, and the comparison counted the block's size.

**Fix.** The history compares only what a line shows. A revert still compares the sizes, since it puts them back.

**Test.** The case of this name.

**Cost.** None.
