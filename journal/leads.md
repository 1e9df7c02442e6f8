# Leads that nobody has tried

Each was read in the code, or seen once, by a tester of 0.4.0 or of the fixes since. None is a confirmed bug. Remove a line once it has been tried.

| Part | Lead |
|---|---|
| Host | A `barrier(0)` that is polled during exit may wait 2 s |
| Host | A busy reader may pause for its turn under another plugin's guard |
| Host | A seccomp trap in a qsbr thread's pause meets a blocked SIGSYS |
| Host | After `mlockall`, the library's threads take locked room that the program's later threads lack. The first use may abort if `malloc` can grow no further under `ulimit -l`, and at 1 MiB 300 slow deleters end in `bad_alloc` |
| Table | If all members share a `/dev/shm` that is smaller than their heaps, a switch that was not built when staged would hold them all until they get memory |
| Table | The compiler's and builder's threads inherit a real-time maker's core and policy. The model of the turn leaves out spare desks and switches |
| Table | At 16 MiB a second table is refused for a full heap in 1 or 2 of 10 tries. |
| Protocol | A slow uplink still resends large records |
| Table | A kill during packing may pin a span |
| Client | A withdrawal after 16,384 spans of clients may give a false `kUnknown` |
| Client | `synchronize` is refused with `kRetiredLimit` behind its own client's waiting record. With standard input or output closed, `rules apply` may use one of the client's descriptors. The rule client's C interface was only read |
| Reports | A coordinator's failing replica raises no report at the root. A library client beside an agent of 0.4.0 is told no cause |
| Commands | A left host that is short of memory may stay `leaving` after a reboot |
| Commands | A kept `revoked/` may refuse a new cluster's earlier certificates |
| Stores | Slow disks, a join of etcd over a slow link, and SQLite's pages past the stated room |
| Commands | The unit's new lines have not run under systemd |
| Checks | With the shipped agent, the fleet's checker misses a repeat that takes the very revision of a lost change, for a rule that is replaced again |
| Host | `pthread_cancel` in the C++ `RuleClient` or in `read_rule_file` is not held off |
| Table | ThreadSanitizer falsely reports a read of a rule's bytes past the first 64. Each restored copy of a table makes a new region of locks, so a copy with a full heap may fail to open |
| Client | `drop_handlers` ignores the receipt of its empty record. A few repairs after a slow link and another fault took 8 to 20 s |
| Protocol | A coordinator showed `standby` just after "cannot apply the log". Coordinators over 100 ms apart may never agree on etcd's restart for a new authority |
| Table | `Pairs.AnyNumberOfPausedWritersArePassed` failed once, at a load of several hundred, with a draft of [the scout](edits-and-loads-of-policies.md). It took 64 s, which fits eight waits with no writer's progress, and a writer aborted. Its messages were not kept. About 80 whole runs and 780 of its first round then passed |
| Table | One change took 7.7 s beside writers that use `keep_old` and `exec`. `rules list` has not been tried again at 12 GB beside 4,096 readers on six cores |
| Table | `Writer::apply` on a table of your own is quadratic in the edits of one rule. A large change whose writer loses its core for over 26 ms in every try may never end |
| Table | Each version that a killed `keep_old` writer leaks pins a span: with repeated switches, 328 KiB held 249 MiB, and loads were refused. Back-to-back switches restart slow lookups, for 0.3 s so far. A late `Editor::plug` may leak a block. A restored copy backs an annexed extent whole |
| Client | A load's last flush sends no progress, so a slow disk may give `kUnknown`. Two rollbacks were refused for room in a heap of 256 MB. An unclosed rule client keeps a process alive after its last thread's `pthread_exit` |
| Commands | A standby that waits to shrink its etcd may delay another's restart for a new authority. Beside a peer that is cut off, that restart takes about 15 s. An agent in a pid namespace with the outer `/proc` may look at the wrong process for a loader's SIGKILL |
| Host | Late threads may keep a narrow set of cores after a cpuset has shrunk and grown again |
| Commands | Root's agent or `up` is not refused if all of `state/` is missing, and its files then bar the owner. With a refused `log.sqlite-wal`, plain `status` advises starting a coordinator that runs. `host join` may say "try again" just after a reboot |
| DPDK | Real secondary processes, and a plain DPDK plugin that is loaded first, were not run |
| Protocol | An empty gateway's seat goes to the last member, not to a third `near_root` host. No run has reached the limits of `store/etcd/backlog.hpp` |
| Client | A leave behind a stuck handler pauses that host's other kinds |
| Stores | Sixteen flipped bytes early in etcd's log got the folder deleted after its rejoin, not set aside. One `damaged-*` folder and a kill bar etcd's start on 420 MiB. A lone coordinator's small disk is not refused before it is full |
| Commands | An unreadable `revoked/` beside the certificates stops an agent's start. `status` bounds the cap by the smallest heap that its own member knows |
| Table | Over a full table in a heap of 16 to 24 MiB, a load of three rules with comments of different sizes is refused for room. One rule always loaded |
| Stores | `set-aside-files` has no way out where hard links fail. A domain that was upgraded, or made by a reader, keeps its small queues of frees |
| Host | Past 64 cores, a first use on a stack of 16 KiB still calls hwloc. A chain of three helpers, each waiting for a newer, may still starve the fork hook. A fencing program's children outlive a SIGKILL of the agent |
| Protocol | Five clusters that were started at once on one crowded core had no quorum after 50 s. Throttling the root's link under large changes usually deposed it |
| Protocol | Once, on a crowded machine, a takeover just after the standbys had rejoined etcd took 6 s. Try `FAULTS='power-loss-everywhere long-root-from-standbys'` with the case `failing-disks` |
| Protocol | At a load of about 200 on 32 cores, `HostFault.CostsOnlyTime/Wipe` failed in two builds at the same moment, each with an unasked takeover and no early or lost free. Beside other builds, it and `KillAgentsAndAWriter` later missed a bound together once more. At about 110, `verdicts-late-under-flood-of-large-changes` once saw 1.4 s |
| Commands | A host with a full disk stays `leaving` and refuses `host join`. A host that was added again once refused its own earlier domain |
| Remote | An old client's `CreateTable`, and a delayed `AddHosts`, may outlive the caller |
| Checks | The simulator treats a cache that is the last copy as a failure, and the agent never sets `HostStart::history` |
| Checks | The recorded history does not check the causes `NONE`, `OUTGROWN` and `SESSION_ENDED`, or compare interrupted replays. A forgery that lacks material only prints |
| Stores | Beside a coordinator whose disk hangs, small loads take about 6.5 s, since hosts go on asking it. An interrupted upgrade from 0.4.0, and then a failed start of 0.4.0, once had `log.sqlite-wal` refused as damaged |
| Not run | btrfs. A full disk or a power cut while a lone log is copied without its index. Giving a card to DPDK. An upgrade from 0.2.0. etcd 3.6, which neither Debian nor conda-forge has |
| Not run | The set-ups behind the unexplained results in [false-violations.md](false-violations.md) and [overload.md](overload.md), at length. The extra block of `Pairs.AWriterThatLosesItsLockDoesNoHarm` did not show in 3,500 kills and 7,000 pauses |
