# A test of absent hosts let one catch up from the log

**Symptom.** `HostsAway.WritersGoOnPastADeadAPausedAndAStalledHostWhichThenCatchUpUnderTheirReaders` failed once in CI. The paused host had not logged "moving its readers".

**Cause.** The product was right: the host had replayed the log, which its parent still had in memory. It needs a checkpoint only if a load's file is gone.
The test loaded one policy four times, so the host still had that file. Only the rollback's file was new to it, and that was gone only if a checkpoint and a trim
had followed in time. With 5 changes after the rollback instead of 150, the same failure came at the first try.

**Fix.** Each load is of another policy, and the writer goes on until no member has the second missed file. Only then do the hosts return.
The test also waits for log lines, since an agent writes those on another thread. The checks are as they were.
