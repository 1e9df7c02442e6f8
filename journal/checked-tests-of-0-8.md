# The tests that changed between 0.7.0 and 0.8.0

A reader who had written none of the changes went through `git diff --diff-filter=MDR 4456271c -- tests harness models`. The question for each test was whether it is
still as strict about the outcome that must hold. The verdicts come from reading. Only the cases that the reader changed or added were also run.

No model changed. No fault test was given a wider limit, a lighter load or another seed in order to pass. Tests that only gained checks are not listed.

## Looser, and made strict again

| Test | What was lost | Now |
|---|---|---|
| `upgrade-from-0-5-0-in-turn`, `upgrade-from-0-6-0-in-turn` | They ran without `fence_program`, which would have powered off the waiting hosts | The fencer's check and both assertions are back |
| `change-refused-by-0-6-takes-effect-after-upgrade` | Any failure of a command counted as a refusal | It must say "refused" |
| `destructor-blocks-until-its-closures-run`, `exit-hangs-joining-a-writer-of-a-kind` | A shared helper allowed 40 s, in place of 15 and 25 | The limits are back |
| `reader-sees-a-restore-before-it-is-aborted` | A reader that read first and was aborted later would have passed | It must not read |
| `example-hash-table-reserves-the-last-of-shm` | The map's case tried 4 amounts of room, in place of 225 | It tries them all |
| `erase-forgets-revocations`, `revocations-lost-on-new-disks` | A refusal to start would have passed them with nothing checked | A second log must begin |

## Looser by design

| Test | What is no longer required, and what still is |
|---|---|
| The cases of destructors that wait, with `writer-at-cap-hangs-exit` and `closures-run-beside-a-computing-destructor` | A wait without a barrier no longer ends. It must be reported once, and must end with a barrier. No closure may run otherwise |
| `reader-sees-a-restore-before-it-is-aborted` | It was an expected failure that held a block across `dd`. A section that is open during such a write is still not protected, and the promises trust that nobody makes one |
| `Identity.ARestoreThatSkipsZerosIsRefusedOverADomainThatWasMadeAgain` | A false `--as copy` is no longer caught. Every opener must still refuse the file |
| `reader-of-0-6-outlasts-its-domain`, `upgrade-holds-frees-beside-a-deleted-shm-file`, `old-reader-leaks-annexed-spans`, `upgrade-stops-host-with-full-disk` | An old domain that was removed with no note now needs a fence. Frees must still wait for an old reader |
| `revocations-lost-with-every-file` | A refusal to start will do. The part that is not fixed is the expected failure `first-days-files-found-a-second-log` |
| `Commands.ALostLogIsRefusedUntilEveryReplicaIsDropped` | The refusal no longer lists its possible causes. `status` must give the cure |

## Removed with their mechanism

| Test | Where its outcome is tested now |
|---|---|
| `killed-old-clients-load-overwrites-later-edit`, `expiries-refuse-an-old-clients-load` | The calls are gone. `killed-remote-load-overwrites-later-edit` and the cases `killed-callers-deletion-*` test `Switch`. Nothing tests what a client of 0.6.0 is told |
| `old-agent-is-not-named-as-the-cause` | Nowhere, since it tested only a remark. Beside agents of 0.6.0, a command now says only that no root can be reached |
| `ProtocolRoot.ARootWhoseClockIsBehindSkipsTheTicketsThatAHostsCacheShows` | `ProtocolTickets.AreNotUsedAgainAfterTheStoreIsPutBack`, which compares whole tickets and now puts the clock back too |
| `HashTableExample.*`, and the other two cases `example-hash-table-*` | `MapCrash.*`, `MapTest.*` and `map-is-filled-in-a-small-file-system` |

## As strict as before, or stricter

| Tests | The change |
|---|---|
| `dead-callers-edit-arrives-late` | The edit has a condition. It must be refused after four kinds of change, and made after none |
| `position-handler-ticket-repeats`, and the handlers of other tests | No way to keep only a position may compile. Handlers take the whole ticket |
| `copy-restored-in-place-is-trusted`, `ninth-opener-misses-a-restore`, `backup-refused-after-a-reboot` | A copy must be refused, where it had to get a new id |
| The other cases of copied segments, `Identity.*`, `ReleasedSegment.*` and `ReleasedTable.*` | A sound backup is imported or vouched for. The torn steps are unchanged |
| The cases of 0.5.0's write-ahead log, `Upgrade.*`, and cases that upgrade a lone coordinator | They write the expected position. A damaged log must be refused with it and without it |
| `hosts-follow-a-log-begun-on-empty-disks`, `whole-disks-*`, `folders-put-back-cause-false-log-lost`, `root-bars-owner-without-state`, `revocations-of-0-6-lost-on-new-disks`, `faults-then-power-loss`, `load-accepted-past-paused-small-host` | Their set-up deletes the marks of founding, or the authority, so that their old checks still run |
| Tests that roll back to an empty table, the audit and `careless.py` | They pass `--allow-empty`, or expect the refusal. The recorded history checks both |
| `Rules.LineEndsMarksCommentsAndBlankLinesAreOrdinary`, `Lines.APipeGivesEachLine*` | They asserted the bug with carriage returns |
| `compact_test`, `expect_no_leak`, the fleet's check for leaks, `Room.IsCountedFromTheFirstRecordThatAsksForIt` | They count the pages of remembered edits, still exactly |
| Two scenarios that resend past a paused relay | They also drop `HeadNews`, or the host would avoid the fault. The assertions are unchanged |
| `ProtocolCodec.*`, `ProtocolLaterRelease.*`, `change_test`, `remote_test.py`, `full-lone-disk-blamed-on-writers` | They follow new kinds, tags, calls or words |
| The simulator's `chaos`, and the recorded history | They draw more kinds of fault, so a seed gives another run. Some of chaos's kills hand over first, and its writers have the real client's window |
| `history-agrees-with-a-model` | It no longer draws the revert of a first load, and requires that to be refused |
| The planted bug `falls_silent_on_a_slow_disk` | A new scenario must catch it. The earlier scenario still runs |

## The promises

No sentence of [promises.md](../docs/promises.md) was removed or changed, and the section on faults was added. Three things that it trusts were known issues of 0.7.0, or worked then:
nobody writes over a live segment, an exit waits with `barrier()`, and nobody starts new coordinators from the first day's files. The healthy wait may now leave out a straggler
that only the call names, and not the root. Each expected failure has its line in the README, and each such line has its case.

Reading the new code found five wrong answers, which were fixed before the release. A restore that was run again could take another writer's table for the backup's.
A restore could apply a setting that the log had refused, and could accept a time that its backup did not have. The revert of a first load emptied the table.
A healthy wait that had timed out could call changes done without naming the stragglers.

## A coordinator that goes back before its folder is marked

A coordinator may die after `upgrade finish` has raised the level, and before it has marked its folder. Release 0.7.0 then starts there, and takes the log for a damaged one. That loses nothing.

- A lone coordinator says that it needs an upgrade, and takes no change.
- One of three that goes back says the same, and the other two go on.
- If all three go back, the one with the most advanced log sets its copy aside as `etcd/damaged-*`. It does so only if both others show a copy, and each accepted change is on one of those.
  The next one then sees an empty peer, so it keeps its copy and waits. Under 0.8.0 the cluster starts again unaided. Until then, that counts as the one disk that may be lost.

The case `earlier-release-meets-the-level-unmarked` runs all three. It takes the marks off by hand, and does not kill a coordinator at the very moment.


## The later changes, from `548cc037` to `ff95f66f`

A second reader, who had written none of these changes, went through `git diff --diff-filter=MDR 548cc037 ff95f66f -- tests harness models`. The verdicts come from reading, and nothing was run.
No model in `models` changed. Tests that only gained checks, or followed a new name or a moved page, are not listed.

A killed coordinator can now prove its disk, so a kill no longer stands for a power loss. The reader therefore also searched the unchanged cases for kills that were meant as one.

### Looser, and made strict again

| Test | What was lost | Now |
|---|---|---|
| `stuck-learner-keeps-the-cluster-down` | The killed coordinators would have resumed in place, so there would have been no learner to stall. | They lose their marks, as in a reboot. |
| `restart-in-etcd-upgrade-stops-cluster`, `only-upgraded-etcd-has-the-log`, `readdressed-coordinator-never-rejoins` | For the same reason, they would not have reached the cold restart or the rejoin. | They lose their marks too. |
| `EtcdRestart.Simulated`, after the operator vouches | Every round had 40 s, in place of 20. | A calm cluster of three has 20 s again. Only the new rounds, with five coordinators or a rejoin under way, have 40 s. |
| `EtcdRestart.Simulated`, with slow learners and while the operator vouches | Nothing checked there that no whole disk is set aside. | The check comes last again. It is waived only after a restart on the operator's word has left a disk out. |
| `EtcdRestart.Simulated`, in its random faults | New kinds of fault displaced old ones, and a third of the faults of links cut nothing. | It injects 46 faults in place of 40, and each fault of a link has two ends. |
| `ProtocolStragglers.NobodyIsLeftOutOfAWaveThatIsSlowEverywhere` | After a failure, its slowdown was moved to between two waves. A wave that some hosts have passed is indeed not slow everywhere, but nothing tested that moment any more. | `ASlowdownThatBeginsInsideAWaveLeavesNobodyOutOfLaterOnes` keeps the old moment, and excuses only the waves that had begun. |
| `returning-host-revives-a-deleted-rules-count`, `Mitigation.TheWatchCommandResumesOrSaysWhyItCannot` | A watch had 60 s to fail, in place of 2. Nothing required exit 1 of a local watch whose revision is too old. | The case requires exit 1. It allows 10 s, because the watch now asks the history first, whose timeout is 3 s. |

### Looser by design

| Test | What is no longer required, and what still is |
|---|---|
| `ProtocolStragglers.AreLeftOutOnlyWhileTheyAreTheFewerAndNothingComesInForceWithoutThem` | A second straggler need no longer hold a healthy wait. Half of the hosts must still hold it, and nothing may be freed without them. |
| `killed-second-coordinator-waits-for-third`, `status-names-the-command` | A coordinator that was only killed need no longer wait. One that has rebooted must still wait for the operator's word. |
| `EtcdDecisions.ADiskThatHasAgreedToARestartOfAllNeverResumesOnTheOperatorsWord` | The word is no longer refused. That folder must still not resume. |
| `ClusterFile.RefusalsNameTheirCause`, `Commands.InitWritesAClusterThatRunsOverTls` | One coordinator may now have several hosts. Two coordinators must still be refused. |

### Removed

| Test | Where its outcome is tested now |
|---|---|
| `EtcdRestart.ADiskThatHoldsItsOwnRemoval` | Its seed gives another run in the new simulator, so it no longer reached its fault. `Etcd.TheMostAdvancedDiskIsPassedOverIfItRemovesItsOwnMember` tests the fix with real etcd. No fixed seed replays the whole sequence. |
| `QueueDeadline.*`, `ProtocolLargeRecords.*` | Their rules are gone. `ProtocolQueueDeadline.*` requires that a wait and its answer fit in a second, behind large records too. No overload target changed. |
| The planted bug `sends_no_empty_batch` | The empty batches are gone. `beckons_nobody` must fail the same test. |

### As strict as before, or stricter

| Tests | The change |
|---|---|
| `ProtocolOverloadedTree.*` in five sites, `vouch-fails-after-a-kill-in-the-rejoin` | They are stricter, since they were expected failures and must now pass. |
| `killed-restore-of-256-tables-looks-whole`, `killed-backup-and-restore-run-again` | They are stricter. The mark of an unfinished restore must also be gone afterwards, and the first is no longer an expected failure. |
| `ProtocolSetback.*` and the simulator's setbacks | They are stricter. A paused relay with its backup may cost 100 ms, where it had 150 ms, 2 s or no limit. Two faults are new. |
| `EtcdRestart.Simulated`, with one of three away | It is stricter, since both of the others may now restart or be killed. Its seeds give other runs, and there are as many. |
| The planted bugs of the protocol and of etcd's restart | They follow the new code, and must give the same violations. A bug of the restart that changes no text now fails the build. |
| `early-damage-gets-etcds-folder-deleted`, `etcd-hung-in-cold-start-never-restarted`, `slow-links-never-restart-the-cluster` | They are as strict. Their kills also take the marks, so that the old checks still run. |
| The audit's restarts of all coordinators | Their checks are the same. The coordinators now lose their memory too, as in a reboot. |
| `python-watch-spins-when-too-old`, `remote-watch-ends-at-a-server-that-forgot` | They are as strict. Their set-up prevents a history, so that a revision is still too old. |
| The scenarios that resend records past a relay | They are as strict. The network closes a new way round the relay, so that the records are still stuck. |
| `ProtocolClientWindow.AnOnlyWriterHasALongerQueueThatIsStillBounded` | Its bounds are the same, and the code must now find out by itself that the writer is alone. |
| The simulator's store | It keeps a write behind the one whose head it expects. Late writes are as late as before, and the new distant runs let writes overtake. |
| `Distances.NoRecordIsFreedSoonerThanTheyAllow` | It is as strict. A measurement with sites now begins after 6 s, which cannot help a lower bound. |
| The recorded history | It is as strict. Only a run that names a module leaves that module's own tables to its judges. |
| `tests/packaging/clean-system` | It types the rewritten guide, and expects that guide's 4 rules. `guide-as-printed` types the edit that has moved to another page. |
| `Crash.AKilledHostHasAllOfAPlacedTableOrNone`, which is new | It waits up to 30 s for an exact count of blocks, where it allowed 6 more at once. A leak of one block now fails it. |
| `AtEachPinStep.*`, which is new | It is as strict. Its dead process now always holds pins, so every step is reached. |
| `ProtocolQueueDeadline.*` and the model of placed tables, which are new | Their exact values followed changes of the product, and are still exact. |

### The promises

`docs/promises.md` is no weaker. It gains promises about pins, rollouts, placed tables, address sets and five coordinators, and a killed coordinator that can prove its disk counts again at once.
"The other two" became "enough others", and the linked rule is unchanged for three coordinators with no proof. The other changes are of wording.
The README then had a new known issue that broke the promise about a disk that is put back, `paused-agent-with-no-keeper-trusts-old-files`. It has since been fixed.

## The changes after 61e353b2

Four model reviewers who had written none of the changes read every modified test. They ran nothing.

### Looser, and mended

| Tests | What was looser, and what was done |
|---|---|
| The simulator of etcd's restart | One restart on the operator's word excused every disk that was set aside, and two copies passed for long after a growth to five. Both checks are now exact. |
| `Room.*`, and the room in `Load.ItsConditionsAreJudgedAtTheSwitch` | They run only at level 0.7, whose rule they describe. `Capacity.*` gained a load that is judged at its switch, a rollback, and a restore and advance of a full room. The other tests of `Room.*` have no twin at level 0.8. |
| `removed-domain-forgets-a-lowered-heap` | Its timeout is 3 s again. It passes because of the slack, so `lowered-heap-stops-a-host-without-slack` keeps the bug open. |
| `history/many-tables`, which is new | Its last check had no forgery, and would have passed the loss of a table's last change. It now has one, and requires that change. No forgery exercises that second part. |

### Wrong, and replaced

| Tests | Why |
|---|---|
| `killed-backup-and-restore-run-again` | A restore no longer opens a socket for a small table, so the kills missed its middle. It now has large tables too, and is also killed at each record that it sends. |
| `failed-catch-up-empties-a-remade-table` | With slack, its host had room after all. A limit on files takes the slack away. |
| Two forgeries of the recorded history | Each could pick a record for which the forged answer was right, and the run then failed. |
| The planted bug `reads_before_own_join` | Its first seed now meets a healthy position that passes the early readers before it meets a free that does. Either violation counts, and a second test from the next seed requires the early free. |
| `CompactReplica.FinishesTheStepsThatThePreviousReleaseLeftInARoot`, which is new | It had miscounted 0.7.0's offset of the steps, which is 112. |
| `Certificates.ARevocationIsNotConfirmedByOneCoordinator` | It once ran its command while a killed agent's socket was still open. It now waits for that to close. |
| The forgery of a placed table's answers | It is made in each direction, and only if the forged part of the record has an answer that it makes wrong. |
| Five details of the model of etcd | Each was corrected after a failing seed. Three agree with etcd's source or issues, one with runs of real etcd, and one rests on reasoning. |

### Looser by design

The planted bug `overlooks_forks` may be caught by either of two checks, both of which a sound build must pass. `bench/day` limits a failed rack to 40 hosts, and its figures say so.

### The promises

`docs/promises.md` is no weaker. One known issue breaks its promise about a disk that is put back: `old-lone-disk-confirms-a-lost-change`. A second, `seal-outlives-a-vouch`, has since been fixed.

## The last changes before the release

A model that had written none of them read the changes after 8fadc061. It also found two faults in [the fix of restores](bugs/expiry-in-a-restore-drops-the-rollout.md), which were mended.

### Looser, and restored

| Test | What happened |
|---|---|
| `slow-links-never-restart-the-cluster` | It had come to ask for its second change only after the catch-up, which hid [a real delay](bugs/catching-up-fills-a-slow-link.md). It asks at once again, and is open for that one symptom. |
| The audit's `cluster-mistakes` | It had been made to follow a fence by name that took every silent life. The product was wrong, and now refuses as 0.7.0 did. The audit's run is as it was. |
| The fixture of etcd's tests | A read had come to be repeated for 60 s. With one try, `Etcd.ADatabaseThatWasOnceLargeIsShrunk` then met the change of leader that it causes. So a call now waits longer for etcd's flush, and is repeated only if etcd ends it for its leader. |
| `Rivals.EachLookupSeesOneWholeTableAndNoEditIsLost` | Its editor had been given a cap in sanitized builds, which is gone. |

### Wrong, and replaced

| Test | Why |
|---|---|
| The status calls in etcd's tests | They gave up after 1.5 s, though etcd answers only after a flush. With a disk that froze for up to 3 s, 3 runs of 48 failed, and then none of 492. |
| `Etcd.OnlyTheLoneVoterRemovesADeadLearner` | It could stop a member before the joiner had heard from everyone. |
| `flow-table-passes-the-external-checker` | It kept its notes of freed addresses, so a key in a reused span could look like a second free. That failed 1 run in 32. |
| Ten forgeries of the recorded history | Each could pick a record whose forged form is lawful. They were found by reading. |
| The witness of `many-tables` | It listed every table after each record, fell behind, and made the cluster seem stuck. |

### Still looser

The audit's `cluster-rivals` and `cluster-promotions` strike once they see a joiner's folder, and do not check that the other joiner had not started by then. So a round may miss its fault.
A forgery that finds no material only prints a line.
