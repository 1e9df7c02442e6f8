# `rules list` gives up if it is starved in every attempt (open)

**Found by** a tester.

**Symptom.** A list that gets no core while about 65,000 edits are made starts again. After 17 attempts and its timeout it fails, and prints no rules.

**Cause.** A list is corrected to one revision from a ring of the latest edits' numbers, which the replica overwrites without waiting.

**Fix.** None. A replica that waited for the lister would let a paused command stop a host. One long section would hold every free, and still not reach versions that
were replaced in place. A larger ring only moves the limit, and changes the segment.

**Test.** The case `classifier/list-gives-up-when-paused-in-every-attempt` is expected to fail.
