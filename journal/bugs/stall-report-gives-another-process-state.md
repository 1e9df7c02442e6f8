# A report gave another process's id and state

**Found by** a tester of the tree and the read side.

**Symptom.** A reader in a container was reported as process 1, with the state of the host's process 1.

**Cause.** Ids were looked up in /proc whatever their pid namespace.

**Fix.** Reports, and the late readers of a snapshot, find the thread by its namespace and `NSpid`, and give its ids as the
reporter sees them. If it cannot be seen, or has ended, a report has ids of 0 and names the foreign ones in its evidence.

**Test.** `tests/cases/host/stall-report-gives-another-process-state`.

**Cost.** A walk of /proc for each patrol that reports a foreign thread, for at most 100 ms.
