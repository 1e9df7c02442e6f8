# Leads that nobody has tried

Each was read in the code, or seen once, by a tester of 0.4.0 or of the fixes since. None is a confirmed bug. Remove a line once it has been tried.

| Part | Lead |
|---|---|
| Host | A `barrier(0)` that is polled during exit may wait 2 s |
| Host | A busy reader may pause for its turn under another plugin's guard. A descriptor that the program reuses between the library's `fstat` and `close` is closed. A restored segment with over eight openers |
| Host | A process that is denied the witness may let a later restore go unnoticed. A seccomp trap in a qsbr thread's pause meets a blocked SIGSYS |
| Host | After `mlockall`, the library's threads take locked room that the program's later threads lack. The first use may abort if `malloc` can grow no further under `ulimit -l`, and at 1 MiB 300 slow deleters end in `bad_alloc` |
| Table | If all members share a `/dev/shm` that is smaller than their heaps, a switch that was not built when staged would hold them all until they get memory |
| Table | The compiler's and builder's threads inherit a real-time maker's core and policy. The model of the turn leaves out spare desks and switches |
| Table | At 16 MiB a second table is refused for a full heap in 1 or 2 of 10 tries. A `RuleClient` whose domain was removed by hand keeps a stale room |
| Protocol | A slow uplink still resends large records. The proof from `/proc/locks` is statistical beside a lock with many waiters, or heavy churn |
| Table | With mixed block sizes and heaps of 16 to 64 MiB, accepted changes often give a passing `replica-failed` with no fault. A kill during packing may pin a span |
| Client | A client checks its log by the last progress that it was told, which can be behind its last receipt. A withdrawal after 16,384 spans of clients may give a false `kUnknown` |
| Client | `synchronize` is refused with `kRetiredLimit` behind its own client's waiting record. With standard input or output closed, `rules apply` may use one of the client's descriptors. The rule client's C interface was only read |
| Reports | A damaged stored batch raises no alert. A standby's dead etcd raises no alert, and a coordinator's failing replica no report at the root. A library client beside an agent of 0.4.0 is told no cause |
| Commands | With three coordinators, `down` does not read the archives. Old certificates on wholly new disks lose their revocations. A revoked host's `status` blames the coordinators. A left host that is short of memory may stay `leaving` after a reboot |
| Commands | A kept `revoked/` may refuse a new cluster's earlier certificates. The hidden link beside a cluster file may put two members' data on one disk, and members with separate links overwrite each other's |
| Stores | Slow disks, a join of etcd over a slow link, and SQLite's pages past the stated room |
| Commands | With three coordinators, `down` does not notice older copies put in place of all their running etcds' files. The unit's new lines have not run under systemd |
| Checks | With the shipped agent, the fleet's checker misses a repeat that takes the very revision of a lost change, for a rule that is replaced again |
| Table | A `RuleClient` that outlives its host's domain goes on scaling changes by the old footprint |
| Host | A `fork()` in a handler's inner region may underflow the count of unplaced sections. `pthread_cancel` in the C++ `RuleClient` or in `read_rule_file` is not held off |
| Table | ThreadSanitizer falsely reports a read of a rule's bytes past the first 64. Each restored copy of a table makes a new region of locks, so a copy with a full heap may fail to open |
| Client | `drop_handlers` ignores the receipt of its empty record. A few repairs after a slow link and another fault took 8 to 20 s |
| Protocol | A coordinator showed `standby` just after "cannot apply the log". Coordinators over 100 ms apart may never agree on etcd's restart for a new authority |
| Table | `Pairs.AnyNumberOfPausedWritersArePassed` failed once, at a load of several hundred, with a draft of [the scout](edits-and-loads-of-policies.md). It took 64 s, which fits eight waits with no writer's progress, and a writer aborted. Its messages were not kept. About 80 whole runs and 780 of its first round then passed |
| Table | One change took 7.7 s beside writers that use `keep_old` and `exec`. `rules list` has not been tried again at 12 GB beside 4,096 readers on six cores |
| Table | `Writer::apply` on a table of your own is quadratic in the edits of one rule. A large change whose writer loses its core for over 26 ms in every try may never end |
| Table | Each version that a killed `keep_old` writer leaks pins a span: with repeated switches, 328 KiB held 249 MiB, and loads were refused. Back-to-back switches restart slow lookups, for 0.3 s so far. A late `Editor::plug` may leak a block. `Table::totals()` reads the index outside a section. A restored copy backs an annexed extent whole |
| Client | A load's last flush sends no progress, so a slow disk may give `kUnknown`. Two rollbacks were refused for room in a heap of 256 MB. An unclosed rule client keeps a process alive after its last thread's `pthread_exit`. A child that returns from a cluster handler or a client's callback is not ended. |
| Commands | A standby that waits to shrink its etcd may delay another's restart for a new authority. Beside a peer that is cut off, that restart takes about 15 s. With `state` as a dangling link, `down --erase` removes the cluster file and leaves the data. An agent in a pid namespace with the outer `/proc` may look at the wrong process for a loader's SIGKILL |
| Host | Late threads may keep a narrow set of cores after a cpuset has shrunk and grown again |
| Commands | Root's agent or `up` is not refused if all of `state/` is missing, and its files then bar the owner. With a refused `log.sqlite-wal`, plain `status` advises starting a coordinator that runs. `host join` may say "try again" just after a reboot |
| Not run | btrfs. A full disk or a power cut while a lone log is copied without its index. Giving a card to DPDK. An upgrade from 0.2.0. etcd 3.6, which neither Debian nor conda-forge has |
| Not run | The set-ups behind the unexplained results in [false-violations.md](false-violations.md) and [overload.md](overload.md), at length. The extra block of `Pairs.AWriterThatLosesItsLockDoesNoHarm` did not show in 3,500 kills and 7,000 pauses |
