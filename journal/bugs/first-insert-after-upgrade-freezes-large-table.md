# The first insertion after an upgrade stopped a large table's replicas

**Found by** a tester, on an upgraded cluster. It was a regression of counting the room in spans, and never released.

**Symptom.** 0.4.0 left 43 million rules with two sizes of block. The first insertion under the new release took 4.5 s. Meanwhile 160,000 of 750,000 streamed
replacements were refused, and `replica-stuck` was reported.

**Cause.** Counting begins at that record, and it read every rule, on the applier's thread.

**Fix.** The sizes come from the index and the heap's spans, on several threads, and no rule is read. The counts are the same. The insertion then took 0.38 s on
four cores, and no replacement was refused. If the index holds dead versions, as after a change at the cap, the rules are still read.

**Test.** `Room.BeginsCountingWithoutReadingTheRules`. The run that showed it needs 26 GB, and is not kept as a case.

**Cost.** None. The pause still grows with the table.
