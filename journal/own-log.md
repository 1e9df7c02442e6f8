# A replicated log without etcd

**Problem.** With three coordinators a change takes about 5 ms, and most of that is the commit. A bare commit of etcd took 2.0 ms where the disks' floor was 0.9. Tending etcd also takes about 3,500 lines.

**Option.** Every coordinator keeps the lone coordinator's log, and the root replicates to it directly. [experiments/own_log](../experiments/own_log) has the rules, a probe of their least time, and a model.

These figures are p50 / p99 in ms until a change is in force. They are the three quietest of 12 to 14 runs, on six shared virtual cores and one disk. The probe has no checksums, recovery, applying or grace periods.

| | 200 changes a second | 50,000 a second |
|---|---|---|
| Release 0.7.0, one coordinator and one host | 1.1 / 2.5 | 1.1 / 2.5 |
| Release 0.7.0, three coordinators and four hosts | 3.5 / 8.9 | 5.0 / 13.8 |
| The probe, three coordinators and four hosts | 1.1 / 3.3 | 1.2 / 5.6 |
| The probe, five coordinators | 1.2 / 3.1 | 1.4 / 6.4 |

In the probe, several commits in flight and sending the bytes early each gained under 0.1 ms. `O_DIRECT` lost once each write had two copies. The model ran 1.8 million random schedules with no loss and no deadlock, and caught each planted mistake.

**Decision.** It was not built. We expect that it would give 2 to 2.5 ms, and so save about 3 ms a change. But it would replace a mature Raft with new consensus code, and we found no user who needs those milliseconds.
It would not shorten the wait after a silent root either. The waits that users do notice come from faults, and [moving the root without a timeout](hand-over.md) needed no new log.
