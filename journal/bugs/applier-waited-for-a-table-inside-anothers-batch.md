# The applier waited for one table inside another's batch

**Symptom.** ThreadSanitizer reported a lock-order inversion between two tables' edit mutexes, once two batches had named the tables in different orders.

**Cause.** A batch takes each table's mutex when the log first names the table, and keeps it to the batch's end. That could not deadlock: only the applier holds two, and the one other taker, the thread that packs a table before its load, waits for no second mutex and no grace period while it holds one. But the report showed a real fault. The applier waited out the packing inside the first table's read section, and so held up every free on the host.

**Fix.** The applier tries the mutex. If it is taken, the applier ends the other tables' batches, and then waits. One mutex for all tables would make every table's changes wait for any packing. Ending a batch at each change of table would slow batches that mix tables.

**Tests.** `LockedTable.IsAwaitedOutsideTheSectionOfAnotherTablesBatch`, and `Tables.BatchesTakeThemInEitherOrder` under ThreadSanitizer. Both fail without the fix.
