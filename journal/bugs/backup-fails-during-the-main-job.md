# `rules list` gave up after two spoilt attempts

**Found by** a tester of the operator's tools, with 43 million rules, 4,096 readers on six cores and 50,000 replacements a second.

**Symptom.** 5 of 13 lists failed with "the table changes faster than it can be listed".

**Cause.** A host remembers the last 65,536 edits, so a lister that gets no core for 1.2 s must start again. It did so only until the timeout had passed,
which is shorter than one attempt on such a table. So the second pause was fatal.

**Fix.** It starts again 16 times whatever the timeout. A pause still spoils its attempt, so a lister that is paused in every one still fails. Going on
after a pause would take a longer record of edits in the segment.

**Test.** `tests/cases/classifier/backup-fails-during-the-main-job`, which pauses the lister of a million rules. The full size was not run again.

**Cost.** A list that cannot succeed takes longer to say so.
