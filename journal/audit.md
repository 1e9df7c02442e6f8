# An audit that shares nothing with the code

## The problem

The workload checker and the tests were written with the code, and can share its blind spots. The audit had to judge the
promises from the public headers, the manual and the commands alone, and survive the kills that it deals out.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| How to order events on a host | A shared counter; the monotonic clock | The clock. A counter puts a full fence in every section, which would hide a missing one in the library. Each stamp errs towards innocence: a section is stamped inside its ends, a retirement before its call |
| Where the record goes | A pipe; a mapped file | A mapped file. A kill loses nothing, and a call that never returned is visible as such |
| Which sections to record | All; long ones | Every section checks a seal, and those of 20 µs or more are also recorded. Recording all would tie the read rate to a Python judge, and slow readers find fewer races |
| What a killed `replace` did | Trust either outcome; follow the chain | Each version must be freed once or be in a slot at the end. So a killed call whose new version turns up must have had its old one freed, and the reverse |
| How to order events in a cluster | Clocks; positions | A section notes the position that its host has begun to apply. Any later position's release, anywhere, must follow its end. Only that last comparison uses two clocks |
| How to plant bugs | Patch the source; a shim at the API | The shim, since patches would tie the audit to the code. It shows that a check fires, not that the runs reach a real bug, hence the trial below |

## Comparing two machines' clocks

A free on one machine and a section on another can be ordered only by time. A fixed allowance of 100 ms failed both ways. On
machines that had drifted 330 ms apart it showed 426,539 early frees that never happened, and the offsets had to be taken out by
hand. And it hid every early free that was shorter than itself.

| Option | Why, or why not |
|---|---|
| Synchronise the clocks first | Nothing in the record shows that it worked, and the run sets dates on purpose |
| Infer offsets from when hosts apply the same record | It leans on the system under test |
| Causality alone, from messages between the auditors | It assumes nothing, but bounds nothing during a partition, which is when a skip would happen |
| One measured offset for each machine | At the 90 ppm that those machines drifted, it is 25 ms out by the end of a run |
| **Round trips to a witness, all through the run, and a limit on drift** | A partition of 25 s costs 6 ms. Round trips that break the limit are seen, and the record is refused |

| Trial | Result |
|---|---|
| 2,000 made-up clocks with changing drift, one-way delays and outages, against the truth | The error never passed the bound, and reached 99% of it |
| An honest run on spoilt clocks, with the measured allowance of 9.3 ms | No breach. With no allowance, 6,455 false early frees |
| A host with no readers that frees up to 60 ms early, on spoilt clocks | 8,782 breaches with the measured allowance, and none with 100 ms |

## A second reading of the allowances

Each allowance was read by someone who had not written it, with the question of what a faulty system could hide behind it.

| Allowance | Finding |
|---|---|
| `bounded` let memory grow by half of the stream | A host that kept one record in six passed. The half covered a root's first 15 s, so the run now waits, and allows a tenth. A root still creeps: 228 MB at 15 s, and 254 at 100 s |
| Any refusal for the cap or the log's limit excused `updates-flow`, and any fault excused the refusal | A system that refused everyone whenever one host was silent passed. Hence `true-refusals` |
| During an outage any verdict would do | One that answered "unknown" in place of "no quorum" passed. Hence `clear-errors` |
| A full disk counts as that coordinator's loss | Sound, and stricter than before, when one full disk excused everything. But the run noted the repair 10 s late to allow for recovery, which `clear-errors` then called 8,351 breaches. The 10 s are now the judge's, and apply only to deadlines |
| A slowed replica, a stepped process, a report repeated by a new root, a falsely fenced host, a miscount inside a stall, a member that is gone | Each is bounded by a fault that the audit itself caused, and none touches a check of early, lost or repeated frees. Kept |

## What it found

| Finding | Run | Cause |
|---|---|---|
| A thread that called `exec` in a section held every free for good | `host-execs` | A thread other than the first takes the first's id before the kernel walks its robust list, so its mutex is never marked |
| 3.9 to 7.1 s without frees after two coordinators came back | `cluster-blackouts`, `cluster-chaos` | The survivor waited for timers, although both peers said that they had stopped |
| 7.0 s after a power loss everywhere, one time in three | `cluster-blackouts` | A learner's first proposal was lost inside etcd |
| A root that was cut off with one host kept its seat, and five hosts got no updates | `cluster-takeovers` | It could still commit, and commits counted as signs of life. The first fix left that in, and the run failed again |
| A host joined 3.0 s after a heal | `cluster-chaos` | Its request for a checkpoint was lost, and it asked again only after 3 s |
| 2.1 to 6.2 s without frees after a power loss everywhere | `cluster-blackouts`, `cluster-cold-start`, real machines | etcd's restart took as long as its log, and rebooted hosts replayed up to 128 MiB after a checkpoint of 1 KB |
| Readers waited 4.2 s for a turn on a crowded core | `host-crowded-cores` | See [preemption.md](preemption.md) |
| Agents would not start on a segment from the previous release | `rules-upgrade` | The segment was upgraded in place, and the rule table inside it was not |
| Accepted records were committed twice | `overload-starved`, in 2 runs of 119; then `cluster-resends` | A client outlived its host's incarnation and resent through the next one, while the first copy waited in a slow relay. A new session bars only its own incarnation's older ones |
| A restarted host applied nothing for 9 s, and was named silent | `cluster-resends`, in 2 runs of 6 | Its agent read `/proc/locks` on its main thread, to prove its old readers gone. Each read waits for one of the kernel's own grace periods |
| 2.3 s to over 6 s without frees, after a coordinator died during a cold restart | `cluster-chaos`, in 2 runs of 4; then `cluster-false-starts` | A member that was joining the dead one's etcd waits out its timeouts before it stops, and the others cannot restart until it has. See [etcd-restart.md](etcd-restart.md) |
| 5,000 accepted records were lost, with only one coordinator's disk at fault | `cluster-dead-end` | A member that restarts alone gives itself terms that no majority has seen. Its disk, missing at one start and back at the next, outranked the two that held later writes |
| Frees ran for 2.6 s under a reader | `cluster-reboots` | Two empty machine ids compared equal, so a folder that had moved to another machine looked like a reboot |
| Every checkpoint was lost, by an operator who followed the manual | `overload-new-disks` | A coordinator with a new disk said `standby` before it had copied one |
| 1,700 records were accepted on one disk and lost with it, and etcd then never started again | `cluster-rivals` | One joiner removed the other as a dead learner, just after its promotion. The last voter went on serving |
| An agent that was killed inside a restore could never start again | `overload-half-restored` | Only a trimmed log made its successor ask for a checkpoint |
| Waits ended 2.15 s after a heal | `audit/namespaces --play relapses`, in 1 run of 7 | The partition came 6 ms after a restarted etcd had its second voter. Joiners did not redial their links, which is the likely cause; `--play splits` now aims there |
| etcd never started again after one disk was lost | `cluster-dead-end`, in 1 run of 7, on what was to be the last commit; then `cluster-promotions` | A joiner marked its folder as a voter's on the leader's word, before its own log held the promotion. That folder displaced its older one, and a learner cannot be forced to start alone |

The double commit needed three things at once: a surviving writer, a new incarnation and a slow relay. `cluster-impostor` had the
first two, and every run with the third had neither. Starving the cluster makes every link slow at times, so it found the case
without aiming at it. The stall in `/proc/locks` first looked like a bug in catching up, since both failures came in the run's last round.
Then two separate clusters stalled in the same nine seconds, and the agents' kernel stacks showed where.

One finding changed the promise and not the code. Counting each block until `on_free` saw it, the judge once found the cap
passed by one 64 KiB block for 186 µs, as a stall ended. The library stops counting a block when a thread claims its free,
since one paused handler could otherwise refuse writers. The manual now says so, and `cap` judges by that wording. It cannot
see the claim, so it takes the earliest possible moment: after the grace period, and after that thread's previous free.
That excuses one block a thread, and none during a stall. Its planted bug was a cap 100 times too large, which said nothing
about how strict the check still was. It is now one block too large, and is caught.

## What random faults did not find

Four findings are wrong answers that had outlived two audits. `cluster-relapses` deals second and third faults at random
moments of a recovery, disk faults among them. On the faulty code it held in 8 runs of 8, as did its form with real partitions, and
`overload-starved` had held in 495. Each finding came from reading a safety argument and asking what it takes for granted. A run was then
written for that, and three of the four failed at the first try.

| The argument | What it took for granted | Why chance missed it |
|---|---|---|
| The highest term and index is the newest log | That a majority voted on each term | It takes two restarts that nobody joins, each cut short within 0.1 s, and then two faults of that same disk in order |
| Another boot id on the same machine proves a reboot | That a machine has an id | No run had ever changed a boot id. The manual listed this under what nothing checks |
| One disk at a time may be lost | That `standby` means whole again | The audit's checkpoints were 1.5 KB, and always arrived before etcd had started |
| An accepted record is on two disks | That the number of voters never falls to one | Every partition had put members on sides, and this needs one link cut. Even then 16 tries missed it, until pauses put the two joiners in order |

So these runs were written with the source open, though they still act only from outside. What the audit holds constant, such as
a size or an id, deserves as much suspicion as the faults that it leaves out.

## Trials with real bugs

Planted bugs show that a check fires. To learn whether the runs reach a real fault, one-line bugs were compiled into copies
of the library, and each met the one to five runs most likely to find it. They are not kept, since they follow the source.

| Set | Bugs | Caught at once | Caught after the changes below |
|---|---|---|---|
| First: nine in the host library, nine from the simulator's list | 18 | 15 | 18 |
| Second, written after the first was all caught: the batched writer, adoption, barriers, the applier | 17 | 8 | 15 |

The second set is the honest measure of the audit as it then was: it found fewer than half. The last column is tuned to the
bugs, and a third set would probably do worse than it suggests.

| Missed at first | Why | Change |
|---|---|---|
| An adopter drops the free that a dead thread had claimed | Few kills land inside a handler | `host-adoptions` kills there on purpose |
| A parker ignores the leaf's generation | It needs a pause between two instructions, while another thread enlists | `host-slow-motion` steps the housekeepers under `ptrace`, and holds them at one instruction in 100. Caught in 4 runs of 4 |
| A host reads before it has applied its own join | A host asks to join only when it is nearly up to date | `cluster-laggards` makes the replica slow. 3 of 3 |
| A dead writer's terms are stale; a `defer` has no intent; an adopted free gets an old ticket; an erasure has no witness | A kill by the clock lands in a sleep. 400 kills a run did not find windows of 50 instructions | `host-sudden-deaths` forks a writer, stops it just before a call, steps it a random way in and kills it, about 1,600 times a run. The erasure is caught in 1 run of 2 |
| A barrier ignores a free that went back into a queue | The second attempt began before the barrier next looked | An adopted handler now starts slowly |
| A restarted agent repeats records, or does not flag the interrupted one | Agents are nearly always between batches | They are killed inside a slow record |
| An adopter vacates a seat that the place's next thread has taken | It needs two adopters, one of them held while the place and the seat are both reused | Still missed. No test or model caught it either, so `Overtaken` now holds a thread at that step |
| A consumer trusts queue entries that were overwritten as it read them | It needs a hold inside one entry's load, while the queue wraps | Still missed, and likewise left to `Overtaken`. Looking for it showed that every client set `on_free`, so the default path had never run: hence `host-unobserved` |

Four of the simulator's bugs were compiled in to try `overload-starved`, three runs each. It caught a skipped silent host, a relay that
passes on the maximum, and forgotten resends every time, and a host that reads before its own join once.

## Wrong guesses

- Overlapping faults looked like the strongest test. But a lost interrupt exit held the grace period while a planted bug
  skipped a stalled reader, and nothing was freed early. Each kind of hold must also be met alone.
- `in_section()` was taken to mean "under a guard". It is true on a busy processor too, which gave 1,176 false breaches.
- The first simulated power loss left a dead disk mounted, because `ip netns exec` copies every mount into each machine.
- The judge twice blamed the cluster for the audit's own faults: it expected reads from a worker whose host had not joined,
  and counted a coordinator that was paused in the middle of a cold restart as present.
- A segment was expected to be free once its last process had been reaped. The kernel keeps its lock for up to 0.1 s more.
- Stepping a doomed writer from a random point of its loop gave about two useful kills in 700: most instructions were the
  audit's own. Starting at the call's first instruction is what made the run work.
- A slow replica that always paused at the first record of a batch hid a bug in resuming from the middle of one.
- Counting bulk records instead of following them lets a Python judge keep up with 50,000 a second, but a killed writer's
  unanswered records hide as many lost ones. So the followed records remain the exact check.
- A log that grows while a host is silent looked like a leak. It is kept for that host, up to `log_limit_bytes`, so `bounded`
  needs a limit that the run reaches. A root's memory also climbs for 20 s before it levels off.
- The judge called a true stall report groundless when new roots repeated it, and expected fresh rules from a host that the
  run had falsely fenced. Both are documented behaviour, and it now allows exactly those.
- The new waits in a cold restart, and the vote that a lone member grants itself, looked like the places for a wrong answer. Neither was:
  stopping etcd is always safe, and a lone member has no rival. The fault was in the comparison of disks, which had not changed.
- A coordinator that stayed away for 60 s looked like a hang. The audit had paused it, and it was killed from outside while stopped.
- Two sleepers woke twice each. The audit had paused their machine for 17 ms, which was too short for its own clients to notice. The
  machine's director now notes the signal.
- A member that lived for under a second after a silent death had no round trip to the witness, so the whole record was refused. Its
  namespace had kept a failed ARP entry, which a real reboot would drop. A member now waits for one answer before it starts.
- A true stall, repeated by a new root, was called groundless: the judge wanted a root to show in `status` within 0.1 s, and it took 0.106.
  It now asks whether the reporter itself had been the root for 2 s. The whole audit was run again with the same seed, and that second
  run found the promotion above. One clean pass says little about a race.
- The first run on real machines failed twice by its own set-up. It stalled a host's only reader, and filling a disk with `cat` took
  1.9 s of the 5 that a writer has to be refused in.
- Pausing a joiner's etcd before its promotion was meant to make that race certain. The joiner first checks for a quorum, which the
  promotion takes away, so it fires in one round in ten. With 20 rounds `cluster-promotions` caught the old code in 2 runs of 3.

## Release 0.4.0: transactions, membership, overload, caches and the wide tree

### Choices

| Question | Options | Choice, and why |
|---|---|---|
| How to find the serial order when killed loaders leave calls unanswered | Search for an order that fits; have the replicas say | The replicas' observers give the order, and the judge only verifies it, on a model written from the manual. A search is exponential in the unanswered calls, and a false order cannot fit the receipts and lookups |
| How to record a change in one 64-byte event | Log its edits; derive them from its id | From its id, in C++ and again in Python. The id is also the action, so a view names the changes that it holds |
| How to catch half a change | Look for pairs of rules that disagree; compare whole views | A sum over 96 answers, which must be the model's at some revision. It also sees a lost action or version |
| How to have 4,096 sections open on 32 cores | 4,096 threads; 512 processors a thread | The second, made in turn on one core so that neighbours in the tree belong to different threads. With threads, only about 30 are in a section |
| Whether the flood is real | Assume so; require a refusal | `overload` fails if nothing was refused, and `contested` if no rollback or rejection happened |

### Checks that changed

| Check | Change |
|---|---|
| `lookups` during a load | Stricter: the answer of one set or the other, no longer any match between the two |
| A false fence | It used to kill idle readers, and now spares them. The run has a reader in a section, which must be killed, and a latecomer, which must not get in. `in-force` stops counting that reader's section at the false fence |
| `cluster-reboots` | Also shows a fresh uptime and a network card, and adds a clone that differs only in that card |
| `cluster-rolling-upgrade` | Removed, since agents of 0.3.0 and 0.4.0 do not talk. `host-upgrade` and `rules-upgrade` open 0.3.0's data |

### What it found

| Finding | Run | Cause |
|---|---|---|
| A client ended its whole process, readers and all, when its agent restarted | `cluster-laggards`, `cluster-chaos` | A bundle that was answered out of order had dropped its bytes, and was parsed again for the resend |
| A healthy cluster refused 30 to 50% of 12 MB a second, which 0.3.0 took beside it | `cluster-long-log`, `cluster-torrent` | Batches were capped at 256 KiB, and the disk gave 36 commits a second |
| It refused 70% for 4 s after the coordinators restarted | `cluster-long-log` | The root was paced by a standby's replay, which was itself throttled |
| A second rollback said that it discarded 453 changes, not 201 | `transactions-rivals` | It counted from the load |
| A client's expedited flood got its normal waits and its records refused | `flood-bursts` | They shared one queue and one share |
| 4.2 s without frees after a reboot with a damaged cache | `cluster-caches` | The host kept asking for a chunk of a checkpoint that nobody had any more |
| A rebooted host got half of a 629 MB checkpoint in 15 s | `overload-half-restored` | Its source was another host, which was filling its cache at a background pace |
| `rules load` crashed when it could start no thread | `failing-calls-cluster`, in its long form | `std::async` deferred a function that it had already moved from |
| A load hung while the coordinator could not flush | The same | Nothing aborted it |

All nine were fixed, and none recurred on d2edcf9.

### Wrong guesses

- A burst of lookups was taken for a snapshot. About one view in 3,000 showed the later of two single replacements without the
  earlier. The manual promises only that each change is whole, so the judge allows exactly those blends, and promises.md now says so.
- A cold restart of 10 s, beside 0.3.0's of under 2 s on the same crowded machine, looked like a regression. With a machine for each
  member the two releases took 1.2 to 1.6 s and 1.2 s.
- The first run of the caches never had one: a host keeps only a checkpoint of 1 MiB or more, and the audit's were 1.5 KB.
- Three planted bugs were "caught" by `receipts` while a real finding was failing that check anyway. A catch counts only where the
  same run holds without the bug.
- Two plays in namespaces showed frees that ran twice, and a restore under a reader. The audit had given a coordinator's twentieth
  start the numbers of a host's processes. Judged again with the numbers apart, the same records have neither.

### Upkeep, and what reading found

Four runs cover promises that had only the project's own tests. Each has a planted bug that it catches.

| Run | What it asks |
|---|---|
| `cluster-certificates` | Renewing every certificate, and then the authority, costs no refusal and no gap. No fault is logged, so nothing is excused |
| `cluster-frozen-root` | A root that was frozen, or that hears few hosts, fences nobody |
| `cluster-two-of-three` | With one coordinator off, the other two come back from a crash of etcd and from a restart |
| `cluster-failing-replicas` | A replica that throws or blocks is named, and one that is short of room goes on once it can |

Then the code was read again, with one question: what if this thread stops here? Every finding below came from reading, and is fixed.

| Finding | Why no run had met it |
|---|---|
| A replica that was short of memory was never told of the frees that would relieve it, so the cluster stopped for good | The audit's replicas never ran short. It needs a full heap behind another host's stalled reader. `cluster-failing-replicas` was written from it, and failed before the fix |
| A record of the first format, logged after a staged build, made replicas differ | No run mixes the two |
| A `liburcu` thread could stay marked as inside the tracker | The audit does not use that layer |

Repeating the test suites in random order on six crowded cores found one fault of the product: behind an opener with a real-time policy, a
stall was named late. It also found three tests that relied on timing by accident.

### Results

The last change to the product is in c0a7e87. Each of these was run once on it, and every check held, deadlines included.

| Where | Result |
|---|---|
| `make audit` on 2fb9c56, 32 otherwise idle virtual cores, seed 571309 | All 62 runs held, and all 74 planted bugs were caught by every check named |
| Its long suites, seed 639195 | All 15 held, with 3,192 failing calls |
| 20 one-core virtual machines, 388 s, 50,000 records a second, clocks within 4.7 ms | 2,851,212 checks of `grace` and 1,341,576 of `once`. The longest unexcused wait was 1.68 s, and the slowest naming 1.34 s |
| The same with `--rules`, 148 s, 65 loaders killed | 68,059 checks of receipts and 196,280 of views |

The first run on machines met three partitions, two pauses, two stalled readers, two empty disks, and power loss on single machines, on the
coordinators and everywhere. A host was destroyed, and a coordinator destroyed and replaced. The second met two partitions, a pause, two empty disks and the
same kinds of power loss. The audit's own `--disk empty` failed on the replacement, which had no folder to remove, so that member was started again
without it. The two runs that open 0.3.0's data are not part of `make audit`, and were not repeated.

**A crowded machine still misses deadlines.** An hour earlier, at a load of 55 to 90, no answer was wrong, but:

| Commit and seed | What failed |
|---|---|
| 8276176, 369781 | `cluster-torrent` and `cluster-long-log` had 207 and 71 records refused by a healthy cluster, beside other runs on the same disk |
| The same, again, to find the cause | `cluster-torrent` held, and `cluster-long-log` took 2.66 s against 2 to restart. The cause was not isolated; we suppose that it was the load |
| da2255e, 335079 | `cluster-blackouts` took 2.14 s against 2. Eleven other runs held |

`flood-bursts` and `overload-starved` held with seed 369781, and `harness/audit/namespaces` with seed 826563, on 8276176.

### Earlier results

No run showed an early, lost or repeated free, a lost record or a wrong lookup. 7f64498 differs
from d2edcf9 only in how a table's writers wait. The 32 virtual cores were shared with builds and tests, least so in the first row.

| Where | Commit | Result |
|---|---|---|
| `make audit`: the audit, seed 369781 | d2edcf9 | 54 of 58 runs held; see below. 69 of 70 planted bugs were caught by every check named |
| `make audit`: the long suites, seed 572844, 343 s | d2edcf9 | 12 of 13 held, with 3,006 failing calls. One careless operator lost a port to the failing calls, which now use others; its seeds held on 7f64498 |
| Every `host-`, `transactions-`, `rules-` and `up-` run, with the upgrades from 792eef5, seed 526742 | 7f64498 | All 31 held, and all 11 planted bugs tried were caught |
| `harness/audit/namespaces`, its three plays at once, seeds 630509, 29590 and 257263, at a load of 100 to 500 | 6538f5d | Every answer held through 82 power losses and 73 partitions. Each play missed the 2 s deadline, by up to 0.1, 1.6 and 2.0 s |
| 20 one-core virtual machines, 233 s, 50,000 records a second, clocks within 4.1 ms | dd2f8cf | Every answer held. One restart of all three coordinators took 2.04 s against 2, and 5 records were refused 4 s after it |
| 19 of them with `--rules`, 112 s, 45 loaders killed | dd2f8cf | Held: 45,400 checks of receipts and 125,547 of views |

The first run on machines met three partitions, two pauses, stalled readers, empty disks, power loss on single machines, on the
coordinators and everywhere, and a destroyed host. The second met two partitions, a pause and four power losses.
With those machines, 12 MB a second were also offered to three hosts: dd2f8cf accepted about 60% of what 792eef5 did,
at a third of its median delay. Flow control has changed since, and the audit has not compared them again.

| What failed on d2edcf9, and held on 2fb9c56 | How |
|---|---|
| `flood-bursts` | 1.4 s after the flood the root shrank its etcd, and so did each new root: three changes of root in 4 s, and verdicts after 1.09 s |
| `cluster-long-log` | 2.6 s after the load ended, the restarted coordinators' replicas had replayed only 63% of the log, so they failed the last comparison. Every record that they applied was right |
| `cluster-torrent` | The root's memory grew by 18.7 MB where 18 are allowed. It was flat, at 202 MiB, for the last 20 s |
| `overload-starved` | No root lasted for 120 s on one or two cores, which other tests also used. etcd 3.4 crashed four times as it started, in its periodic compactor, and slow starts were cut short as hangs |
| The planted `skipped-reader` in `host-wide` | `grace` and `stall-named` caught it, and `intact` did not, probably since the stalled reader held an empty slot. It now always holds a version |

### Do the tests fail on the last release?

A test that was written after its fix may pass without it. So each test file was compiled against 792eef5, dropping the blocks or lines
that name a new call, and what remained was run there. Each failure was read, to see that it had the intended cause.

| Evidence on 792eef5 | Faults |
|---|---|
| 48 of today's tests fail | Membership, a client that outlives a lost log, plugins, full service places, queues, a container's segment, handlers, reports, shortages of threads, descriptors and memory, whose data it is, the robust list. Four of the 48 fail only for lack of `gracetree certificates` |
| Today's `cluster-reboots`, `cluster-two-of-three` and `up-stranger` fail | A clone taken for a reboot (56,516 early frees), two coordinators of three, another user |
| Only the fault's own reproducer was run, since the test needs new calls | A fence across pid namespaces, trimming behind long sections, checkpoints that are damaged or unreadable, a failing replica, another application's agent, tickets, false fences, takeovers, a lowered cap, an aged table, a reader beside a CPU-bound process, fragmentation |
| Not shown | A logged record that is refused, a version that never won, linked structures, a dead standby, the refusal counter, etcd's defragmentation, unknown files in its folder, and cores outside a cpuset, whose test passes there too |

## Release 0.5.0

The machine had 32 virtual cores, and was shared with other tests except in the first row. No run showed an early, lost or repeated free, a lost record or a wrong lookup.

| Where | Commit | Result |
|---|---|---|
| The audit without its upgrades, seed 1033197 | 6666d43 | 136 of 137 runs and planted bugs passed. `overload-starved` [gave up](bugs/starved-coordinators-depose-each-other.md) |
| The upgrades from 0.3.0 and 0.4.0 | 6666d43 | All 4 held |
| `harness/audit/namespaces`, seed 156546, on four shared cores | 6666d43 | Every answer held through 6 power losses and 5 partitions. Once, frees flowed after 2.23 s against 2. The cause was not sought |
| `main-job-unpinned-*`, seed 926651, on four shared cores | 6666d43 | One host held. Four failed, by [an open bug](bugs/readers-of-several-domains-stall-on-shared-cores.md) |
| Seven other long suites, seed 169582 | 6666d43 | Six held. A careless operator [found a bug](bugs/erase-keeps-file-for-another-clusters-key.md), and its 20 seeds held with the fix |

## Release 0.6.0

Every part of `make audit` ran once, beside other tests and builds on 32 virtual cores. No run showed an early or repeated free, a lost record or a wrong lookup.

| Part | Commit and seed | Time | Result |
|---|---|---|---|
| 75 runs, with the upgrades from 0.3.0, 0.4.0 and 0.5.0, and 23 forgeries, four at a time | 0d15ae1, 68970 | 15 min | 72 runs held, and every forgery was caught. The others were [`operators-away`](bugs/cut-off-host-denies-a-table-made-anew.md), [`cluster-torrent`](bugs/small-log-fills-on-a-stalling-disk.md) and [`overload-half-restored`](bugs/restore-is-slow-beside-large-checkpoints.md) |
| The other 74 planted bugs, four at a time | 0d15ae1, 326530 | 8 min | All were caught by every check named |
| 19 long suites, on five cores | 0d15ae1; 282305, 650112 and 681918 | 23 min | All held, with 4,574 failing calls and 44 power losses |
| `history`, on four cores | 0d15ae1 with renames, 7393 | 16 min | Both cases held |
| `main-job-*`, on 28 cores | 567dd15, 155087 | 6 min | Three held. `main-job-unpinned-4` failed by [its open bug](bugs/readers-of-several-domains-stall-on-shared-cores.md), as it did for 0.5.0 |
| After the fixes: 43 runs with the six upgrades, and then 14 with `operators-away` and `cluster-torrent` | 8c53fe5; 510820, 68970 | 10 min | All held |

**Three clusters on five cores miss deadlines.** With seed 149699, waits took up to 2.3 s against 2 in `cluster-silence` and `cluster-restarts`. In a second try, to find the cause, `cluster-impostor` failed too, and records were refused.
The disk was quiet then. Each gap that was examined had a record of 8 MiB, which took 1 to 3 s there and about 0.3 s elsewhere. A standby's low priority was suspected, but no member lagged as the gaps began.

### After the last fixes

72 of the audit's 75 runs, all but three of `overload-*`, were repeated on 1266ad7 with seed 396148, eight at a time on 24 cores, while other checks used the other eight cores and the same disk. The long suites were not repeated, and the planted bugs only in part.
No run showed an early or repeated free, a lost record or a wrong lookup, and the upgrades held. **Four runs failed, by lateness or refusals:**

| Run | Breach |
|---|---|
| `cluster-silence` | Three calls of `synchronize` waited up to 2.5 s |
| `cluster-restarts` | Frees halted for 2.2 s, a `synchronize` waited 3.0 s, and one `slow-host` report had no cause that the judge knew |
| `cluster-torrent` | 586 breaches of `verdicts`, beginning with `kBusy` from a healthy cluster |
| `flood-bursts` | Verdicts took up to 1.4 s |

`cluster-torrent` also failed with seeds 262177 and 68970, with 900 and 1,628 breaches. Those two began together, and both first got `kBusy` at 70.4 s, which suggests a stall of the machine.
The causes were found later: see the next section, and [the torrent's](bugs/healthy-cluster-refuses-a-torrent.md).

A separately written checker recorded 1.5 million changes through 178 faults, on one machine's cluster and on three coordinators, with both values of `reclaim`. All its checks held.

### Why those runs were late

One record in 3,000 has 8 MiB, which makes about one a second on eight hosts. In the failed runs, such a record alone took 0.45 to 1.1 s. They were served one after another, and all other calls waited behind them. No etcd logged a slow flush.

| Run | What the record shows | Longest wait then | With [quicker large records](large-records.md), same seed |
|---|---|---|---|
| `cluster-silence` | Seven came within 2.4 s | 2.46 s | 0.68 s |
| `cluster-restarts` | A host returned to 14 of them, and replayed for 2.2 s. It was [named slow](bugs/returning-host-named-slow.md) meanwhile | 3.04 s | 0.82 s |
| `flood-bursts` | Each spell of late verdicts had one or two | 1.42 s | 0.61 s |

The two columns are single runs, on differently crowded cores.

These then ran on seven cores, beside each other and beside builds. No run showed an early or repeated free, a lost record or a wrong lookup.

| Part | Commit and seed | Result |
|---|---|---|
| All 97 planted bugs | a752c02, 754703 | All were caught |
| 19 long suites; `main-job-careless` and `main-job-checked` | a752c02; 390674, 410331 | All held |
| 45 runs: `host-*`, `transactions-*`, `operators-*`, `up-*`, `rules-*` and four of `cluster-*`, with the six upgrades | 20486d8, 969641 | All held |
| `history`; then its case with three coordinators | 20486d8, 977984; b2e6f84, 21628 | Held |
| The four runs that had failed | b2e6f84, 396148 | All held |
| `cluster-*`, `flood-bursts` and `machines-skewed` | b2e6f84, 505211 | 28 held, and **three were late** |
| Four of `host-*`, and 16 planted bugs near the changed code | 2778c75, 712280 | All held or were caught |
| `cluster-torrent`, `cluster-takeovers`, `flood-bursts`, `overload-starved` and `overload-half-restored`; `cluster-rivals` and `cluster-promotions` | 52500aa; 704461, 695660 | All held |

**The three late runs all breached just after a restart of all three coordinators.** The cores also ran a build, `history`, or host runs of up to 4,096 threads.

| Run | Waited, against 2 s | Where the time went |
|---|---|---|
| `cluster-false-starts` | 2.09 s | There was a root after 0.85 s. A large record that had waited through the outage then took 1.15 s |
| `cluster-rivals` | 2.03 to 2.92 s | The lone etcd took 0.76 s to start, against the usual 0.2. A large record added 0.8 s |
| `cluster-promotions` | 2.18 s and 2.04 s | Once, the second member took 1.3 s to join, against the usual 0.3. Once, two large records had waited |

With the same seed and less beside them, on 2778c75, their longest waits were 1.33 to 1.41 s. So crowding made the difference, but the slack was small.
The logs suggested that those large records went through etcd, since a standby took no file until its archive was filled. It now does (7af8ad0). With that, other changes and a new seed, the last two runs waited at most 0.97 and 0.83 s.
`cluster-false-starts` was not run again. Nothing was changed about etcd's start or a member's join, which stay slow on crowded cores.

Three runs at once used at most 5.3 GB of memory and 2.8 GB of disk among the planted bugs. `operators-behind` and `operators-away` together used 7.5 GB of memory. `overload-*` and the suites were not measured.

### The whole audit

`make audit` ran on 2a51286, alone on 32 cores, for 25 minutes. All 24 long suites held, with seed 247268. Of the 173 runs and planted bugs, with seed 585449, one failed:
[a remote command crashed as it exited](bugs/remote-command-crashes-as-it-exits.md), after giving the right answer.

With that fixed, all 173 passed on 6162d54, with the same seed. The suites were not run again, since the fix changes only how `gracetree-remote` exits.

A second, separately written checker recorded 156,374 accepted changes, 352 of them over 1 MiB, through 202 faults. All its checks held. It ran before the last changes to flow control.

### What the harnesses share

The audit and the cases share `auditor/faults.py`, `network.py` and `model.py`. The fleet starts and signals its processes through the runner's `ChildProcess`.
Each rig still starts its own agents, in a few lines: the audit logs every start for its judge, and the cases differ in sessions and in what dies with them.

### Names that remain

As a name in `src`, *turn* now means a reader's time on a shared core. *Seal* and *witness* mean etcd's. Older pages of this journal, the names of some cases and the patches in `experiments/` have the old words:

| Was | Is |
|---|---|
| The classifier's `Turn`, `TurnQueue`, `Desk`, `Seat`, `Furniture`, `Trail` | `WriterLock`, `LockQueue`, `Workspace`, `Binding`, `LaneParts`, `UnlinkLog` |
| The index's `Place`; the replica's `Mark`, `spare`, `leeway` | `IndexEntry`; `AppliedPosition`, `retired_reserve`, `undeclared_allowance` |
| `protocol::Turn`, `seal_batch` | `PollClock`, `encode_batch` |
| `Verdicts::Span`, `Applier::persist` | `VerdictRun`, `retry_until_done` |
| A client's turn in `Submissions`, `Patience`, a coordinator's keeper | quantum, `QueueDeadline`, checkpointer |
| The turn of the event loop, of a sweeper, at a turnstile | iteration, lease, attempt |
| The timetable's `ring` and `bell`; the default domain's `tiers` | `wake`, `futex_of`; `domain_chain` |

Seven of the protocol's bools became three enums: `HostMachine::Exit`, `Intake::Take` and `LogStore::HeadChange`. `src/cluster` has 17 calls of `ensure`, up from ten.
A wrong one would end a user's agent, so none of the new ones depends on what a peer, a disk or a client sends.

**Nothing changed in behaviour.** The simulator's traces are the same, byte for byte, for 430 seeds of `chaos` on 1 to 20 hosts, and for runs of `drills`, `blackout`, `age` and `steps`.
The objects of `src` outside the protocol have the same machine code, apart from one that another change had altered.

These remain:

- `Grip`, `Writer::in_turn`, `turns_lost_`, `seal()` and `Terms` are in released headers. The regions `classifier.desk.N` and `classifier.trail`, and the `.witness` file, are stored names.
- "In turn" and "take turns" are still used as plain English.
- `ThreadState` has seven bools, and etcd's restart has a cluster too. `CheckpointerNews` has four, which are its wire format.
- `src/classifier` has no `ensure`.

## On the fixes of 0.7.0

The audit ran on 54b21f00 with seed 343585, at a load of 100 to 250 on 32 cores, so its deadlines say nothing. 145 of 167 runs and planted bugs passed, as did the 8 upgrades and the 11 long suites that were run.

| Failures | Cause |
|---|---|
| Both `transactions` runs, and one of their planted bugs | [A bug](bugs/wrapped-replica-cannot-roll-back.md), now fixed |
| `operators-one-host` | The only host's watchers were behind when it lost power. They were rightly told that their revision was too old, and the judge then lacked those changes |
| `overload-starved` | A coordinator did not serve within 60 s |
| `cluster-torrent` | Deadlines, and one host's memory grew by 19 MB |
| 16 other runs | Deadlines, and the refusals and reports that follow from delays |
