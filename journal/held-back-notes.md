# What the held-back fixes still need

Lines for the README, the changelog and the leads, and the changed tests that need a second reader. Remove this file once they are in place. Two cases need release 0.4.0 at PREFIX_0_4, which .ci/run does not yet install.

## host

### CHANGELOG
- A backup that is written over its segment without setting the length (`dd conv=notrunc`) is seen: refused if torn, else given a new id. Each named domain has a second file of 4 KiB, `.gracetree.NAME.witness`; leave it out of backups.
- From Linux 6.15, `mlockall(MCL_CURRENT)` after `open` no longer fills the segment.
- `fork()` by an online qsbr thread, or inside a section, hung in an allocator with fork handlers. `call_rcu_before_fork` deadlocked with a callback in `rcu_defer_barrier`.
- A process could outlive its last thread. Deleters ran beside static destructors after `pthread_exit` in `main`, or if another thread had loaded the library.
- A thread's `exec` held every free if the housekeepers were in another pid namespace and had closed their descriptors.
- Real-time readers that use guards delayed stall reports. A writer without housekeeping read places past the bound. The example hash table froze on a small /dev/shm.
- (Never released, so no line needed: readers-freeze-behind-a-turn-that-cannot-end, wind-down-threads-pile-up, own-thread-reported-as-foreign-after-chroot.)

### Known issues
- REPLACE the `restore-that-keeps-length-is-trusted` row by (no case): "A restore that keeps a segment's length is missed if its witness is gone, if only programs of 0.4.0 have used the domain since the backup began, or if the OOM reaper took all its users within half a second of that. Off tmpfs and ext4, one that skips the backup's zeros is not refused | Remove the segment's file before restoring"
- REPLACE the `mlockall` row by: "Before Linux 6.15, `mlockall(MCL_CURRENT)` after `open` fills the whole segment (`locking-fills-segment-before-linux-6-15`) | Add `MCL_ONFAULT`, or lock before opening"
- ADD: "A reader that takes turns may undo a `taskset` to one core (`pinning-of-a-sleeping-reader-is-undone`) | Move running readers with a cpuset, or pin them before they go busy"
- ADD (no case): "A thread's `exec` holds every free if all housekeepers are in another pid namespace, have closed the domain's descriptor, and cannot open its path".
- KEEP `gated-frees-refused-when-queues-run-out` (journal says why no fix fits version 3) and `readers-of-several-domains-stall-on-shared-cores` (not attempted here).

### Costs
- Segment version stays 3. Inlined read path, write path and apply path unchanged, but: a guard's SLOW path reads the clock at each end; a writer without housekeeping leaves evictions past 384 places to any live housekeeper.
- On Linux 6.15 and later, `fork()` copies the segment's page tables: 26 to 40 ms for each GiB of touched small pages (loaded machine), against 0.13 ms before. A coordinator's agent forks to start etcd.
- Making a processor reads the witness's page and locks one more robust mutex. `rm` of a segment leaves its 4 KiB witness until the name is used again.

### Contradictions
- 12: the code keeps the stronger statement: guards, and `gracetree_lock`, work inside an interrupt. api.md and gracetree.h were mistaken, and are corrected. Tests: `CApi.ASignalHandlerMayLockInsideAnInterrupt`, the door suite.
- 16: code changed: a handle whose descriptor was closed opens the path again for the proof (`exec-holds-frees-after-closefrom`). Left: other pid namespace, closed descriptor and no path together; both pages now say so.
- 17: the page was mistaken about liburcu, which also reorders when a thread moves between cores' helpers (run on 0.13: the second callback ran first). Keeping order would let one blocked helper hold another, which hangs valid liburcu programs. Page corrected.
- 18: code changed: the bound holds while any process keeps house (`Guards.AWriterWithoutHousekeeping...`). With no housekeeper at all the writer must go on or nothing is freed; it visits only processors that are behind.
- 20: the pages were mistaken: a batch is separate swaps, as its header always said, and its status is that of the first not made. Readers may have seen the earlier ones, so they cannot be undone. Corrected.
- 21: three threads (keep, warn, sweep); architecture.md was mistaken about `gracetree-sweep`. Corrected.

### Leads (journal/leads.md)
- Host 1 (fork in a section or online): confirmed and fixed. REMOVE.
- Host 2: `after_guard` is gone, and `finish_exit` checks for another section (read, not run). KEEP only "A segment of an earlier release gets no check for tearing" (versions 1 and 2 have no stamp or count).
- Host 3: testers found and we fixed real-time guards and the example table. KEEP mass stalls and sweeps.
- Host 4: the crowd suite runs up to two other programs; eight a core was not tried. KEEP its first sentence.
- Host 5: the hang under `mlockall` was not tried. KEEP. The killed writer between header and roster now concerns only a copy to a new file.
- liburcu: the first is confirmed and fixed. The second is real by the code (not run): 0.4.0 promised that `rcu_barrier` covers `defer_rcu`, and liburcu's does not; both cannot hold. migrating.md states the difference.

### The seeded suite (tests/host/seeded; `readers-door`, `readers-crowd`)
- Against 0.4.0: door failed 6 of 12 seeds (3 early frees, 3 readers listed for good), crowd 4 of 16 (4 s asleep in `quiescent()`). Its first crowd habits found nothing in 6 seeds; steadier spells were added.
- Under ThreadSanitizer threads hold no twins of the witness (64-mutex limit), so a restore straight after a kill is missed there.

## table

### CHANGELOG: fixed
- While frees were held, the old tables of repeated loads, or one large rollback, could fill every heap and stop healthy members.
- The room left too little for the agent's regions in heaps under 448 MiB, above all with handlers; one rejected change with a handler could stop every coordinator's replica.
- A load waited 30 s beside a silent host, and that host then held frees for 30 s more.
- A client's earlier changes could land on top of its confirmed rollback.
- Once two hosts had reached `retired_limit_bytes` together, writers got no verdict, and `rules list`, `revision` and `load` no answer.
- A `RuleClient` kept the room of a heap that had been lowered, and could be refused `kOutgrown` for a block that it had just sent itself.
- `rules` commands exited with 2 while the host's agent restarted. They now wait.
- In a table of your own: the revision lacked a killed writer's last replacement; a shrinking rebuild that was short of memory could loop for ever; a paused writer was passed after 0.24 ms, not 0.2.

### CHANGELOG: upgrading, costs
- `Table::create` throws if it would make a table in a domain that the default cluster file, or /etc/gracetree/cluster.toml, gives to a member.
- A heap under 192 MiB has up to 3 MiB less room; with handlers, one under 448 MiB up to 7 MiB less (16 MiB with handlers takes no rule).
- A coordinator's domain is 4 MiB larger than `heap_bytes`, and takes that memory at once.
- While frees are held, a load that does not fit beside the earlier tables and the cap is refused after 10 s.
- A rollback is refused through a host that cannot catch up within the timeout.
- New calls: `Domain::name()`, `StagedFile::is_next`.
- **Correct CHANGELOG's 0.4.0 line** "at the block plus 80 bytes a rule" to "96 bytes a rule" (contradiction 13).
- Paths: lookups and the apply of single replacements are unchanged. Write path: one comparison in a change during a rebuild; `Table::totals()` looks at each in use (none in a cluster); the client scans a change's edits once more.

### Known issues
- Reword: "A program that creates a host's domain and a table in it, before any agent, reads that table and not the cluster's, unless `GRACETREE_CLUSTER` or a default path leads it to the cluster file (`own-table-made-where-no-file-tells`)" | Open a member's domain with `create = false`. No complete fix exists: journal/bug-reader-before-first-agent.md.
- Keep `paused-keep-old-writer-blocks-others`. A second attempt made the case pass but freed blocks under foreign readers; see its journal file.
- Add: "While frees are held, and the table is near both its room and the cap, a change can be accepted and wait until frees flow (`change-waits-for-held-frees-near-the-room`)" | Keep the table under its room by a cap or more.

### PROMISES contradictions
- 13: 80 was mistaken. 0.4.0 already judged by 96 (`Table::footprint`), stored verdicts depend on it, and a renewal has two indexes of up to 43 bytes a rule. docs/rules.md says 96; only CHANGELOG's line is left. `footprint`'s comment now says that it leaves out fragmentation.
- 14: the code now keeps the stronger statement. `totals()` and `revision()` count a killed or paused writer's replacement at once (unless the domain has no free processor).
- 15: two of the three cases were already fixed. The pass came at 0.24 ms and now at 0.2 (plus the kernel's timer slack). `keep_old` still times others out: open, and the manual says so.

### Leads (journal/leads.md)
- Remove, fixed: barred region; `largest_named`; stale room (left: changes encoded before the restart, and a client whose domain was removed by hand); shrinking rebuild; "a rollback's extra room has no test".
- Remove, tried: a load that has room only at its switch is built then and applied (`Room.ALoadThatHasRoomOnlyAtItsSwitchIsBuiltThen`). A silent host with a full /dev/shm is named `replica-failed`, and goes on once it has memory (docs/rules.md now says so). A 0.4.0 cluster that deletions and insertions had stopped with a full heap starts after the upgrade, with the same heap and a doubled one, replicas kept or dropped (4 of 4).
- Keep, narrower: an unbuilt or abandoned stage stopped nobody in 18 seeds of the suite with the configured heap. Where all members share a /dev/shm smaller than their heaps, such a switch would hold them all until they get memory; not run. Other ways in which 0.4.0 filled its heap were not upgraded.
- New: at 16 MiB a second table is refused for a full heap in 1 or 2 of 10 tries (before this work too; perhaps the compiled form). Not tried: real-time maker's threads; the turn's model.

## store

### Changelog
- Files loaded behind a silent or stalled host count against `log_limit_bytes` (all but the newest). Once they come to half of it, further loads are refused until that host has passed them or is fenced; rollbacks and one load of any size still work. (3d2d508)
- Under an authority that 0.3.0 made, etcd now refuses hosts' keys on both ports, unless the host's certificate names a coordinator's address. (557e3c6)

### README
- Known issues: remove `silent-member-keeps-every-loaded-file`.
- Known issues: replace the row of `old-authority-admits-hosts-to-etcd` by: "Under an authority that 0.3.0 made, the key of a host that has a coordinator's address reaches etcd (`old-authority-admits-host-beside-coordinator`)"; same remedy.
- `killed-second-coordinator-waits-for-third` stays; its journal file has the argument that no general fix exists.
- Limits: "The log survives the loss of one coordinator's disk" should begin "With three coordinators,".

### Contradictions
- 3: pages were mistaken (one coordinator has one disk). cluster.md, etcd.md and promises.md now say so.
- 4: the stronger statement is impossible (journal/bug-killed-second-coordinator-waits-for-third.md). promises.md gets the condition.
- 5: the code already kept the stronger statement: a host does without its cache, and only a coordinator stops. recovery.md and cluster.md were mistaken. New test `HostCaches.AnotherApplicationsCheckpointCostsOnlyTimeAndIsKept`.

### Costs and paths
- Write path: admission of a record does one more lookup in a map that is normally empty. Read and apply paths unchanged. No stored format changed; the coordinators' etcd-state answer gained the certificate's names (wire 4).
- Behind a silent host: loads refused past 384 MiB by default, and writers may have only half of the log.
- Under a 0.3.0 authority only: a coordinator's new address restarts the others' etcd in place.

### Later fixes (finds of Part: operator that lie in the etcd code)
- Changelog: after all three disks have been put back, a later backup of one no longer outranks the two in use (generations follow the clock). Remains: if the clock goes back with them, or was once far ahead (add to the known issue about tickets and the clock).
- Changelog: while `log-lost` holds, a rejoining coordinator keeps its earlier etcd folder as `etcd/damaged-*`; the manual's step for newer disks is corrected.
- Changelog: a coordinator at 200 ms of round trip no longer keeps the cluster from starting. It starts slowly and probes still fail now and then; docs/etcd.md gives the distances (lead).

### Leads (Stores rows)
- Remove "real power cuts on loop disks": `faults-then-power-loss` does them.
- "An archive that is ahead of etcd is set aside without log-lost": read only. It needs that coordinator's etcd folder and another's lost, which is beyond the promise, and the archive is kept.
- "An archive sector that never reads": read only; by design (a failed call proves nothing). docs/etcd.md now has the operator's step.
- "Power loss in an upgrade of etcd": read only; the wait is documented and named in status.
- Not tried: SQLite's pages past the stated room (by reading, batches just over 8 KiB fill half of a 16 KiB page), a join over a link of low bandwidth.
- Remove "frozen disks": fsfreeze of the root's or a standby's disk for 22 s, three times, paused writes for at most 1.0 s and lost none of 797. Slow (not frozen) disks not tried.
- Suite `faults-then-power-loss`: 44 seeds from 1000 clean (fault struck in 42), 293 s on 4 cores; on 0.4.0 it shows four bugs of family H (journal/faults-then-power-loss.md).

## members

### Changelog
- A clone with the original's firmware UUID is no longer taken for a reboot after a change of root or a rolling restart of the coordinators.
- A host whose agent is restarted while its replica is short of memory no longer holds every free for good.
- Hosts that overshoot the cap on handlers together have those records refused, and their other records go on. A resent record of a client with `wait_for_room` now waits at that cap, and is refused once it has waited its time at any cap.
- Calls of `synchronize` no longer fill the window that a client keeps after overload.
- A host that returns after its leave has been forgotten no longer makes the root report `log-lost` and stop writers.

### Known issues
Remove the rows of `unheard-clone-taken-for-a-reboot`, of "If hosts together admit over 4 MiB", of the ticket, and "On starved machines". Add:

| A clone with the same firmware UUID counts as a reboot if it booted after the original fell silent, or if all the coordinators stopped together before it asked (`clone-unknown-after-every-coordinator-reboots`) | Give a clone an empty folder |
| A handler's ticket can repeat if every member's disk and the clock go back together (`ticket-repeats-when-clock-and-all-disks-go-back`) | Set the clock before restoring all the disks |
| Coordinators with under about 5% of a core each find no lasting root (`starved-coordinators-find-no-root`), and frees then take over 2 s after a restart (`frees-late-after-a-crowded-restart`) | Give coordinators cores of their own |
| With commits of about 80 ms and a load just over capacity, verdicts take up to 1.4 s, and longer if the store is slower still (`verdicts-late-just-over-capacity`) | Give coordinators fast disks |

### Contradictions
1. Page corrected (promises.md): "never skipped" names the clone. The code is stronger than before; the journal shows which rest is impossible.
6. Pages corrected (cluster.md, operating.md): a reboot needs the machine-id and UUID. Without them it cannot be told from a clone.
7. The stronger statement held in 800 simulated drills of a host's fault with the root's loss (ProtocolDoubleDrill keeps 32). Both pages now say that the bound counts from the last repair or loss. Other pairs of faults were not drilled.
8. The code does NOT keep it: open, with a case. The promise is unchanged.
9. Header corrected: the client's own kBusy comes inside `submit`, the agent's later.
10. Page corrected (operating.md): a blocked handler is a `stall`.

### Leads
- Remove the Client row. Expedited calls: fixed. Late record at the cap: does not happen (ProtocolNamesakes.NorDoesOneThatHasWaitedAtACap). `synchronize` with kRetiredLimit: by reading only, it is a `wait_for_room` client's call that times out in order behind a capped record, as documented.
- Fixed: a false lost log from a host that left unawares. New lead: that host stays `leaving`, refused; a restart of its agent should end that (not run).
- Keep, confirmed by reading, not run or fixed: a false kLogLost for a client that was away for over 256 takeovers (the ledger cannot tell, and refuses); `freed` past `in_force` during a replay of the cache.
- Keep, not tried: slow uplink resends; /proc/locks being statistical; planted bugs that remove two guards. "A dead host of a lost log is never named silent" is as documented: it is named by `log-lost`.
- New: coordinators' sightings are kept only in memory, so stopping all three agents at once forgets them though their kernels run on. `Withdraw` has had no tester, and was not run with a `wait_for_room` client; stock chaos seeds do not reach it.

### Costs and paths
- New message `Recall` (wire 4) and control `Withdraw` (format 3). Builds of 0.5.0 from before 11:10 do not mix with later ones.
- Read path unchanged. Write path: one bit and one counter a request in the client. Apply path: one comparison a batch. No benchmark was run.
- CI: seven new cases of about 7 to 20 s each (five open), and about 6 s of simulator tests.

## checks

### Changelog
- Fixed: `gracetree up` hung, or blamed the ports, when the loopback interface was down. It now fails in 3 s with the cause.
- Changed: `gracetree run` no longer counts replacements that the external checker held up as accepted, so a checker that cannot keep pace fails `schedule`. With `gracetree agent` it checks each receipt's revision, not a count.
- Added: `forward_packets --unpinned`; `make audit` also upgrades from 0.3.0 and 0.4.0 (needs the git history), runs a recorded history and the main job unpinned.

### Known issues (add, unless the host fixes finds/readers-of-several-domains-stall-on-shared-cores)
- Readers of several domains that outnumber the same cores, as of `up --hosts 4` unpinned, are named as stalled, and loads and verdicts are late by tens of seconds. Give each host's readers cores of their own. (Open case host/readers-of-several-domains-stall-on-shared-cores. `make audit` fails on `main-job-unpinned-4` for it, and slowly.)

### Leads
- Remove: "Each of three planted bugs now removes two guards ... card's address", and "The main job has not run unpinned".
- New (Stores): finds/etcds-restart-together-when-the-authority-changes. Three times, on starved cores, two or three etcds restarted within 1 s at a step of `certificates rotate`, where docs/security.md says one at a time; writers got kNoQuorum for 4 s. `restart.cpp`, `vote_without_quorum` and the `!serving_` branch restart on `stale_trust` without taking a turn, and a peer that does not answer counts as away. 0 of 6 on less crowded cores.
- New (Checks): with the shipped agent, a repeat that takes the very revision of a lost change, for a rule that is replaced again, is still unseen by the fleet's checker.

### Costs
- No read, write or apply path changed. CI gains three cases of 20 to 28 s on crowded cores (two of history, one open), one of 5 s, and two tests of about 6 s (one serial).
- .ci/run: stage_release also runs tests/check-skips; stage_cases passes --no-skips, so a case that names an unset OLD_PREFIX, OLD_ETCD or NEW_ETCD fails it.

### To run again on a quiet machine (each failed once on 4 overloaded cores; cause not isolated)
- Deadlines or refusals only: cluster-torrent, -resends, -long-log, -cold-start, -blackouts, -rivals, -promotions, -caches, -certificates (seed 766991); flood-bursts (602351); main-job-checked (421212, 90% of the schedule).
- overload-new-disks (216160): no 2 GB checkpoint within 120 s.
- plant/cluster-torrent/kept-log was missed (733181). false-fence and careless-fence were missed once, and caught when run again to find out why.

- members: 'Let coordinators tell each other when members were last heard', ProtocolCodec.EveryMessageSurvives...: the expected routing now also sends the new Recall message to the coordinator; nothing else changed
- 2ca5fd6 (table) `Turns.APausedHolderIsPassedWithinAMillisecondOrSo` -> `...WhenTheManualSays`: simulated clock, every try must take 200 to 202 us (25.6 ms in a large rebuild). Stricter.
- (table) `Age.PoliciesFollowEachOther` is as it was. New beside it: `Age.NoSinglePolicyIsSlow` judges each of 40 policies alone at 1.2, over fixed hash seeds 1 to 4.
- 2ca5fd6 (table) case `members/agent-adopts-foreign-table`: the program makes its table before the cluster file names the domain (two statements swapped), since `Table::create` now refuses afterwards. Same checks.
- checks, 5e25a7f, the runner's `schedule` check: f90b1db undone, so replacements that the external checker holds up are no longer dropped and counted as accepted. Planted: a checker stopped for 3.5 s passed on the old code with 59% made, and now fails (`Run.ReplacementsThatAStoppedCheckerHeldUpAreNotAccepted`).
- checks, f2dea2a, the fleet's checker with the shipped agent: each accepted receipt must name a revision of its own, in place of a count. Planted: `JudgingShippedAgents.ALossAndARepeatDoNotCancel`, which fails with the count put back. Still blind to a repeat that takes the very revision of a loss, for a rule replaced again later.
- checks, cb9670f, planted_bugs.cmake: the three double plants stay; six new ones remove one guard each, and a named test must fail. Three tests are new (guards_test.cpp); the sim gains `flush_stalls`, since `WaitsForASecondCoordinatorsFlush` passed without its guard.
- checks, 0491b94, .ci/run: tests/check-skips fails a skip whose need a probe finds present (release stage only; an unlisted skip is printed, not failed); cases run with --no-skips. Planted: ../shared hidden from ctest only.
- checks, cb60e8b, **a LOOSENING, read it**: the audit's `once` now allows one free of a version for each pass that a replica made over its record, where a restore lies between. `cluster-caches` had 1,920 breaches: a damaged cache was replayed in part, a checkpoint from before it was restored, and the records made new blocks with the same ids. Without such a restore the check is unchanged, and `leaks` still counts blocks.
- checks, caed968, `cluster-reboots` shares its helpers with the new `cluster-card-reboots` (same steps); commands now run under the member's disguised boot. Planted in the product: no proof by card (`frees-flow`), any card (`grace`), any kernel (`grace`).
- checks, f8c7da4, tests/cases/history, against shared/bugs/lib/history: stricter, as a burst must be of one revision and there is no IGNORE; a rollback rejected with kOvertaken is checked against the loads; its two timing remarks (C12, C25), which never failed a run, are gone; the forged stale lookup is now a wrong action.
- checks, 74827ed and 4c7921e, main_job.py gains --unpinned and --no-stalls; the pinned forms are unchanged.
- Count the regions that a member has before a build is called sure to fit (table) case `classifier/small-load-does-not-always-fit`: its search for the most rules that fit gets one more step (192), as a heap of 32 MiB now has room for 18 MiB, not 20. Same check.
- host, 'See a restore that keeps the length...': `SegmentFile` (fixture) and `IdentityCommands.ACopyOfADomainIsRefused` found the segment by listing its folder, which now also holds the witness; they name the file. Same checks. The case `restore-that-keeps-length-is-trusted` keeps its scene and gains four.
- host, 'Keep mlockall from filling...': the case `locking-current-memory-fills-segment` has a larger heap, the same 64 MiB limit, and three more lockings; on a kernel without guard pages it says "not tried" and passes, and the open case `locking-fills-segment-before-linux-6-15` shows that fault. `host_many_guards_test` links the instrumented library.
- host: `stall-named-late-beside-real-time-readers/case.cpp` takes an argument for the case with guards; without it nothing changes.
- store, 3d2d508, case `store/silent-member-keeps-every-loaded-file` (was open): it demanded 20 accepted loads beside a silent host AND at most 6 files, which cannot both hold, as the host must apply each. It now sets log_limit_bytes = 8 MiB and demands the stated room in bytes (6 files + the limit), a refusal that names the limit, that changes and a rollback still work, and that a load over the limit works when healthy and beside a silent host. Fails on the code before (24 files, 47 MB).
- store, 557e3c6, case `operator/old-authority-admits-hosts-to-etcd`: only takes the host address as an optional argument, for the new open case beside it.
- host: `UrcuFork.TheChildCountsItsOwnBusyProcessors` required a busy processor straight after `fork()`, which is the allocation that hung (`fork-by-online-thread-deadlocks-in-allocator`). It failed with that fix. It now requires a count of 0 then, and the parent's count after the first quiescent state. Please check.
- store, cases copied from finds: `newer-disks-are-wiped-after-log-lost` follows the corrected manual (first the mistake, demanding that the folders are kept; then recovery); `backup-from-before-a-restore-beats-two-whole-disks` sleeps 2 s before the restore, as generations count seconds; `distant-coordinators-never-join-etcd` waits 90 s, not 20, since at 200 ms all three take 15 to over 20 s to serve (before the fix: never, 100 s watched by the tester).
- host: the case `example-hash-table-frozen-when-shm-is-small` is the tester's, unchanged. I had shortened it and required 0 refusals; that failed once (4 of 40, before empty spans went back), so it has its first form again.
