# While frees were held, deleted tables filled every heap

**Found by** a tester of the classifier.

**Symptom.** A host was silent, and a table of one rule was made and deleted again and again. At the 62nd, in a heap of 256 MiB, healthy hosts could not
apply the log. The room and the cap were all but unused.

**Cause.** A deletion gave the table's room back at once, though its spans wait for the deletion's frees.

**Fix.** Each record says how far frees could run when it was logged. From that, every replica counts the same held spans: those of deleted tables, of replaced
tables, and of sizes that have lost rules. A change that needs more spans is rejected unless they fit beside those, with up to a sixteenth of the room kept for
emergencies. Writers count them when they scale the cap. Only records that ask for it are judged so, and stored ones keep their verdicts.

**Test.** `tests/cases/classifier/deleted-tables-fill-the-heap-behind-a-stall` and `HeldFrees.*`.

**Cost.** Insertions and deletions have one more byte. Where over half of the room is taken, a load, rollback or deletion of a table waits up to 1 s for its frees
before it returns. Near the room, a change that needs a new span can be refused during the grace period after another change has left one.
