# Leads that nobody has tried

Each was read in the code, or seen once, by a tester of 0.4.0 or of the fixes since. None is a confirmed bug. Remove a line once it has been tried.

| Part | Lead |
|---|---|
| Host | A segment of version 1 or 2 gets no check for tearing. A writer that is killed while a copy to a new file is between the header and the roster leaves no sign |
| Host | The fixes for mass stalls and sweeps have had no second tester. Nor has the door under a storm of signals, or a restored segment with over eight openers |
| Host | Beside eight spinning programs a core, one run had a grace period of 1.8 s and named two readers |
| Host | Under `mlockall(MCL_FUTURE)` and a limit of 8 MiB, a program with `rcu_retire`, `rcu_barrier` and `fork` hung once |
| Table | If all members share a `/dev/shm` that is smaller than their heaps, a switch that was not built when staged would hold them all until they get memory |
| Table | The compiler's and builder's threads inherit a real-time maker's core and policy. The model of the turn leaves out spare desks and switches |
| Table | At 16 MiB a second table is refused for a full heap in 1 or 2 of 10 tries. A `RuleClient` whose domain was removed by hand keeps a stale room |
| Protocol | A slow uplink still resends large records, and a load was aborted at 1.5 Mbit/s. The proof from `/proc/locks` is statistical beside a lock with many waiters, or heavy churn |
| Protocol | A false `kLogLost` for a client that was away for over 256 takeovers. `freed` past `in_force` during a replay |
| Protocol | A host that returns after its leave has been forgotten stays `leaving` until its agent is restarted |
| Stores | Slow disks, a join of etcd over a slow link, and SQLite's pages past the stated room |
| Commands | `down` does not notice an older copy put in place of a running coordinator's files. ESC bytes pass into metric labels. The unit's new lines have not run under systemd |
| Commands | A host that has left hears no revocation. A revoked host's `status` blames the coordinators. An address such as `10.9.0.01` is accepted, and etcd then never joins |
| Checks | With the shipped agent, the fleet's checker misses a repeat that takes the very revision of a lost change, for a rule that is replaced again |
| Not run | Packet loss. Giving a card to DPDK. An upgrade from 0.2.0. etcd 3.6, which neither Debian nor conda-forge has |
| Not run | The set-ups behind the unexplained results in [false-violations.md](false-violations.md) and [overload.md](overload.md), at length. The extra block of `Pairs.AWriterThatLosesItsTurnDoesNoHarm` did not show in 3,500 kills and 7,000 pauses |
