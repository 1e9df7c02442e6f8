# A killed coordinator left a staged table in its heap

**Symptom.** If a coordinator was killed in a load that was then given up, what it had built stayed, and took memory that the room promised to other tables.

**Cause.** The spare root was dropped only by its own table's next batch or checkpoint, and never if that table had no rules yet or was deleted.

**Fix.** A replica drops the spare roots of all its tables as it opens them.

**Test.** `CompactReplica.FreesWhatItsPredecessorBuiltForAnIdleTable`.
