# A small deletion counted for the whole cap

**Found by** a tester of the fix for [deletions past the cap](deletions-take-a-stalled-host-past-its-cap.md), which had caused it.

**Symptom.** Behind a silent host, a change that deleted 10,000 small rules and one of 4 KiB barred every writer, emergencies too.

**Cause.** Every erasure was charged for the largest block that the change named.

**Fix.** Erasures that would count for over a 64th of the cap are charged for their own blocks. Smaller changes still count the table's largest block, as replacements do.

**Test.** `tests/cases/classifier/small-deletion-takes-the-whole-cap`, which failed before.

**Cost.** One lookup for each number of such a change. It was not timed.
