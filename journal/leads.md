# Leads that nobody has tried

Each was read in the code, or seen once, by a tester of 0.4.0 or of the fixes since. None is a confirmed bug. Remove a line once it has been tried.

| Part | Lead |
|---|---|
| Table | A stall that begins just as a load of your own drops the compiled form may leave the table uncompiled. An unknown verdict's effect on a client's prices has no test |
| DPDK | Processes that exit together may leave their segments in `/dev/shm` |
| Stores | With a loader at 40 kbit/s and a coordinator at 20, a load was refused with "no member sends it the file". A coordinator's unreachable second address may slow a failover |
| Remote | After a watch that was too old, Python once stayed on a server with no agent |
| Host | `mlockall` may fill a split segment past 256 handles, without `/proc`, or while `malloc` fails |
| DPDK | If another process registers an online id, and the worker dies before its next call, tokens wait until the id is used or unregistered |
| Protocol | A load waits without end if its own host's replica hangs in a call after the switch is logged. A slow coordinator or relay may set the pace of every load |
| Stores | A lone voter removes its learner after one unanswered question. In the simulator, with 1% of answers lost, slow joins then took over 120 s |
| Stores | A host that restores may take a slow standby's checkpoint. While a standby is paused, each load seems to take 1.5 s longer |
| Reports | Held tables count neither as retired bytes nor as used ones, so no alert warns of them, and a dry run may not count them |
| Table | If all members share a `/dev/shm` that is smaller than their heaps, a switch that was not built when staged may hold them all. A load that plainly does not fit is refused |
| Table | The model of the turn leaves out spare desks and switches |
| Protocol | A relay's slow uplink may still have large records resent from below it. A root that drops large packets kept its seat for 10 s |
| Table | The room does not count the pages of remembered edits, and a domain with no slack takes them from its heap. If that is full, a change as large as the cap that also rebuilds an index may never fit |
| Table | A count may restart before a change that waits for memory |
| Remote | A load through two servers ended as unknown while the first one's disk hung |
| Client | A withdrawal after 16,384 spans of clients may give a false `kUnknown` |
| Client | During a revocation, some refusals said that no root can be reached. Two later tries did not show it |
| Stores | A disk whose reads hang was not run. The event loop still lists its folder, and flushes `identity` at the cluster's first join |
| Stores | A coordinator with no replica may offer a checkpoint of another history, until the root refuses that replica. `verify_wal` may take a torn tail for damage. Under overload, `abandoned-checkpoint-stops-the-cluster` failed once, and a new cluster once took over 20 s to start |
| Commands | The check of root's first start may refuse a container with a user's bind mount. Python refuses a whole gzip pipe that lacks its last newline |
| Host | Opening thousands of handles in one process, as `Deaths.ADomainWhoseEveryPlaceIsDeadOpensAndRunsItsFrees` does, takes several times as long as in 0.6.0, in the kernel's locks and hole punching |
| Stores | A running coordinator's deleted checkpoint was not copied again until its next start. Unpacking a backup over three stopped coordinators' folders once left them unable to start |
| Reports | A coordinator's failing replica raises no report at the root. A library client beside an agent of 0.4.0 is told no cause |
| Commands | A left host that is short of memory may stay `leaving` after a reboot |
| Commands | A kept `revoked/` may refuse a new cluster's earlier certificates |
| Stores | Slow disks, a join of etcd over a slow link, and SQLite's pages past the stated room |
| Commands | The unit's new lines have not run under systemd |
| Checks | With the shipped agent, the fleet's checker misses a repeat that takes the very revision of a lost change, for a rule that is replaced again |
| Table | ThreadSanitizer falsely reports a read of a rule's bytes past the first 64. |
| Client | `drop_handlers` ignores the receipt of its empty record. A few repairs after a slow link and another fault took 8 to 20 s |
| Protocol | A coordinator showed `standby` just after "cannot apply the log". Coordinators over 100 ms apart may never agree on etcd's restart for a new authority |
| Table | `Pairs.AnyNumberOfPausedWritersArePassed` failed once, at a load of several hundred, with a draft of [the scout](edits-and-loads-of-policies.md). It took 64 s, which fits eight waits with no writer's progress, and a writer aborted. Its messages were not kept. About 80 whole runs and 780 of its first round then passed |
| Table | One change took 7.7 s beside writers that use `keep_old` and `exec`. `rules list` has not been tried again at 12 GB beside 4,096 readers on six cores |
| Table | Back-to-back switches restart slow lookups, for 0.3 s so far. A late `Editor::plug` may leak a block. A restored copy backs an annexed extent whole |
| Client | A load's last flush sends no progress, so a slow disk may give `kUnknown`. An unclosed rule client keeps a process alive after its last thread's `pthread_exit` |
| Commands | A standby that waits to shrink its etcd may delay another's restart for a new authority. Beside a peer that is cut off, that restart takes about 15 s. An agent in a pid namespace with the outer `/proc` may look at the wrong process for a loader's SIGKILL |
| Host | Late threads may keep a narrow set of cores after a cpuset has shrunk and grown again |
| Commands | With a refused `log.sqlite-wal`, plain `status` advises starting a coordinator that runs. `host join` may say "try again" just after a reboot |
| DPDK | Real secondary processes were not run, since they need huge pages |
| Protocol | An empty gateway's seat goes to the last member, not to a third `near_root` host. No run has reached the limits of `store/etcd/backlog.hpp` |
| Client | A leave behind a stuck handler pauses that host's other kinds |
| Stores | A lone coordinator's small disk is not refused before it is full |
| Commands | An unreadable `revoked/` beside the certificates stops an agent's start. `status` bounds the cap by the smallest heap that its own member knows |
| Stores | A domain that was upgraded, or made by a reader, keeps its small queues of frees |
| Protocol | Five clusters that were started at once on one crowded core had no quorum after 50 s. |
| Protocol | `HostFault.CostsOnlyTime` misses its rate if the disk stalls for seconds in a calm stretch, or a thread waits 1 s for its core. At a load of about 110, `verdicts-late-under-flood-of-large-changes` once saw 1.4 s, and 25 later runs did not |
| Commands | A host that was added again once refused its own earlier domain |
| Remote | An old client's `CreateTable`, and a delayed `AddHosts`, may outlive the caller |
| Checks | The recorded history does not check the causes `NONE`, `OUTGROWN` and `SESSION_ENDED`, or compare interrupted replays. A forgery that lacks material only prints |
| Stores | An interrupted upgrade from 0.4.0, and then a failed start of 0.4.0, once had `log.sqlite-wal` refused as damaged |
| Protocol | A root whose etcd alone dies does not hand over. On overloaded cores, up to 13% of healthy waits left out a healthy host while the backlog of a slow disk at the root drained |
| Protocol | With 100 local hosts, a paused top relay costs 103 to 112 ms, probably as it returns. In `gracetree-sim setbacks --shared --fanout 0 --writers 2`, a failed rack costs the readers 103 ms against a bound of 100 |
| Commands | The revert of an expiry succeeds, and its rules expire again at once |
| Stores | After a blackout of five distant coordinators, one logged "cannot apply the log: the loaded rules have not been staged" once, and the run's answers were all right |
| Placement | A table cannot cease to be placed |
| History | A watch's two replays are not counted in a server's memory budget |
| Placement | `bench/placement/run` with 100 tables of a million rules had not ended when it was stopped at 380 s. After a restore, `rollout status` names a later revision as the one that began the rollout |
| History | A coordinator that finds every other one still filling its own gap takes that for the end of the history, and gives up its earlier part. It asks again only after a restart. A second gap drops the smaller of the two parts before it |
| Backups | A backup that is taken during an unfinished restore may not say so |
| Not run | A watch from the history with sanitizers |
| Not run | btrfs. A full disk or a power cut while a lone log is copied without its index. Giving a card to DPDK. An upgrade from 0.2.0. etcd 3.6, which neither Debian nor conda-forge has |
| Not run | The set-ups behind the unexplained results in [false-violations.md](false-violations.md) and [overload.md](overload.md), at length. The extra block of `Pairs.AWriterThatLosesItsLockDoesNoHarm` did not show in 3,500 kills and 7,000 pauses |
| Coordinators | A kill just after a restart, before the keeper is ready, loses the proof of that disk |
| Pins | A pin inside a structure does not count against the cap. |
| Coordinators | Once in 26 runs, on crowded cores, no `--wait` succeeded for 90 s after a lone coordinator was restarted and then grew to three, though all three were ready. One of its two hosts had left and stopped. The logs were not kept, and 40 more runs of those steps on crowded cores did not show it |
| Coordinators | A coordinator that is removed cleanly logs that its folder of etcd is kept as `damaged-*`, though nothing is damaged |
| Table | Edits that are scattered over 10,000 tables take 7 to 15 µs each, against 1 µs in one table. No test guards the fix for a load that waited for its own dropped forms behind a stalled reader |
| Fleet | Beside a burst in another table, 12 to 17% of healthy waits on 496 distant hosts left out a healthy host. In one refill of three, 189 empty hosts logged that they could not catch up, mostly for want of a sound checkpoint, and then did |
| Stores | If the first hosts of a site's three trees of sources all give up their coordinators, they join each other's trees, and wait for each other for 6 s or more |
| Checks | With three to five jobs for each core, four sanitized tests each failed once. `ShippedAgents.SurviveFaults` named a silent host after more than 2 s. `Overload.ExpeditedCallsUseNoneOfTheirClientsShare` had 170 of 2,000 calls refused. In `Archives.TheLogOutlivesEveryDiskInTurn` the root changed every few seconds, and a member did not join in time. `LostHistory.AHostAdmitsNoReaderWhileItsGateIsAheadOfTheLog` saw no checkpoint within 60 s |
| Table | A coordinator once took 74 bytes for each of 1.1 million plain rules, where the manual says 46 |
| Client | Once, on crowded cores, `history/operators-word` had a rollback refused as one that would empty its table, and the model knew no such state. The table was one that is deleted and made again, and the call spanned an outage of 12 s. Nothing was changed, so at most the reason was wrong. The record was not kept |
| Stores | Twice on starved cores, the newcomers of a growth did not vote within 90 s in `tests/promises/run` |
| Backups | A restore that is run again does not notice another writer's edit of a placed table whose rules have deadlines |
| Placement | In one run, loading a million rules took 0.46 s into the first table and 11 s into the hundredth, and moving one table took 24 s. Nobody has looked for the cause |
