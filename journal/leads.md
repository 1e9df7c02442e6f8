# Leads that nobody has tried

Each was read in the code, or seen once, by a tester of 0.4.0 or of the fixes since. None is a confirmed bug. Remove a line once it has been tried.

| Part | Lead |
|---|---|
| Host | A thread that forks inside a section, or online, makes a domain in the fork handler, before a custom allocator has unlocked |
| Host | `after_guard` may yield while the thread has another section open. A segment of an earlier release gets no check for tearing |
| Host | The fixes for real-time readers, mass stalls, sweeps and the example hash table have their cases, but have had no second tester |
| Host | Beside eight spinning programs a core, one run had a grace period of 1.8 s and named two readers. The main job has not run unpinned |
| Host | Under `mlockall(MCL_FUTURE)` and a limit of 8 MiB, a program with `rcu_retire`, `rcu_barrier` and `fork` hung once. A writer that is killed while a copy is between the header and the roster leaves no sign |
| Table | The region for barred handlers is not in the room. A load that has no room when staged, and has it at its switch, is built only then. A silent host whose `/dev/shm` is full of other files can meet a switch that it cannot build |
| Table | The compiler's and builder's threads inherit a real-time maker's core and policy. A rollback's extra room has no test. The model of the turn leaves out spare desks and switches |
| Protocol | A slow uplink still resends large records. The proof from `/proc/locks` is statistical beside a lock with many waiters, or heavy churn. A dead host of a lost log is never named silent |
| Stores | An archive that is ahead of etcd is set aside without `log-lost`. An archive sector that never reads is not replaced |
| Commands | `down` does not notice an older copy put in place of a running coordinator's files. ESC bytes pass into metric labels. A left host that is then revoked shows `leaving`. The unit's new lines have not run under systemd |
| liburcu | A callback that waits for deferred functions, or the reverse, may deadlock with `call_rcu_before_fork`. `rcu_barrier` under a lock that a deferred function takes waits for ever |
| Table | `stage()` can say ready without building. A stage that is abandoned after it said ready could stop every member |
| Table | `largest_named` ignores the client's own unanswered insertions, which gives `kOutgrown`. A `RuleClient` that outlives its domain keeps a stale room |
| Table | A cluster that 0.4.0 had stopped with a full heap did not start after the upgrade; a larger heap was not tried. A shrinking rebuild whose memory keeps failing may overfill its index |
| Client | Expedited calls use up the window for overload. A normal `synchronize` was once refused with `kRetiredLimit`. A late record that waits at the root's cap may follow its client's later ones |
| Protocol | A false `kLogLost` after 256 takeovers, through a coordinator, or from a host that left unawares before 256 others did. `freed` past `in_force` during a replay |
| Protocol | Each of three planted bugs now removes two guards, so no guard is tested alone. The audit no longer covers a reboot that is proved by a card's address, as under `up` |
| Stores | Slow or frozen disks, a join of etcd over a slow link, SQLite's pages past the stated room, and real power cuts on loop disks |
| Stores | After a power loss in an upgrade of etcd, coordinators may wait for their own upgrade. |
| Commands | `up` through a symbolic link to the cluster file may start an empty twin. `init` after deleting only `cluster.toml` reuses the authority, with its revoked certificates |
| Commands | A host that has left hears no revocation. A revoked host's `status` blames the coordinators. An address such as `10.9.0.01` is accepted, and etcd then never joins |
| Not run | Delay and packet loss. Giving a card to DPDK. An upgrade from 0.2.0. etcd 3.6, which neither Debian nor conda-forge has |
| Not run | The set-ups behind the unexplained results in [false-violations.md](false-violations.md) and [overload.md](overload.md), at length. The extra block of `Pairs.AWriterThatLosesItsTurnDoesNoHarm` did not show in 3,500 kills and 7,000 pauses |
