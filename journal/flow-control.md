# Credits end to end

This replaces the part of [overload.md](overload.md) that ends "It is not fixed".

## The problem

On 107 one-core hosts, 0.3.0 did not recover from overload: 15 s after the load fell back to 50,000 a second, nothing was
accepted. A window of records at the origin had been tried, and gained nothing on real machines.

## Reproducing it

The simulator charged only for frames, so it could not collapse for the real reasons. It now also charges for each byte
of a commit, for etcd's use of a coordinator's core, and for applying each record, on machines whose speeds differ by a
factor of two (`loaded_fleet`). The first constants were guessed from the slowest relay (50 MB/s), and gave twice the
measured latency. Those of a typical machine agree. They were fitted to the first row only:

| Offered | Machines, 0.3.0, four-core coordinators | Simulator, the same protocol |
|---|---|---|
| 50,000 | p50 52 to 66 ms, p99 99 to 168 | 56, 87 |
| 100,000 | all, p99 0.37 s | all, 0.18 s |
| 200,000 | all, 0.53 s | all, 0.35 s |
| 400,000 | 335,000, 29 s | 317,000, 4 s |
| 800,000 | 203,000, 30 s | 134,000, 10 s |
| 1,600,000 | 37,000, 27 s | 32,000, 17 s |
| Then 50,000 | 4,500 and 21,000, 14 to 20 s | 38,000 and 35,000, 25 to 33 s |

Rates and medians agree within about a third until the collapse. Tails do not: the model has no noisy neighbours. With
one-core coordinators the model gives way at 240,000, and the machines at 200,000.

In the collapse the root received 83 bytes for each that it logged, and was replaced every 2 s. Three things feed it:

1. An origin holds 16 MiB, and sends all of it again after 0.3 s without progress, and again for each new root.
2. Those bytes queue ahead of heartbeats, so links time out, which is another reason to resend.
3. Nothing ties commits to applying. The log ran 4 million records ahead, up to the cap on retired bytes.

The earlier window of 2 MiB a host failed because it was fixed: eight of them are 8 s of work for a starved root.

## Options for the origin's window

| Option | Verdict |
|---|---|
| Fixed | Too large for a starved cluster, or too small for a healthy one. Measured in overload.md |
| Each origin sizes its own from the delay that it sees | Not built. A batch reaches a writer through the tree, so one below a slow relay sees the relay's queue and shrinks to nothing, while one above takes all |
| The root sends a rate | Not built. It still needs a window for when the root stops |
| **The root sends one window for all, and acknowledges commits directly** | Chosen |

The window is the work that the best served origin had committed in the last 120 ms. All origins with a backlog are served
equally, so that is the fair share, and light writers do not dilute it. Work counts 32 bytes for each record, since with
records of 8 bytes the cost is in applying.

The root paces itself the same way, by what the slowest member applied in the last 250 ms. A plain limit on that lag would
stop all writers while a host returned from a partition, so beyond the limit they get half of its progress.

## Result

The same model, settings and records as above; 4 s a step.

| Offered | Accepted | p99 | Slowest answer | Root's bytes in, for each logged | Least served writer's share |
|---|---|---|---|---|---|
| 200,000 | all | 0.16 s | 0.10 s | 1.01 | 1.00 |
| 400,000 | 313,000 | 0.71 s | 0.61 s | 1.05 | 0.99 |
| 1,600,000 | 314,000 | 0.79 s | 0.67 s | 0.99 | 0.98 |
| The same, one-core coordinators | 235,000 | 0.75 s | 0.65 s | 1.01 | 0.98 |
| 50,000, 4 s later | all | 0.054 s, as before | 0.04 s | 1.01 | 1.00 |

No root was replaced and no host named. `tests/cluster/protocol/overload_test.cpp` holds these properties.

The times were 120 ms and 250 ms then. On machines the root's queue stood at 200 to 250 ms, twice the aim, and 1% of answers took
over a second, so they are now 60 ms and 200 ms.

## What failed on the way

- A healthy cluster on a slow disk refused a third of 12 MB/s: 36 commits a second of 256 KiB are 9 MB/s. Batches of 1 MiB
  mended that, and cut the simulated flood from 667,000 a second to 430,000, because a relay passes on only whole batches. They
  now grow only while the tree has room and the store is what holds the rate.
- Keepers that could not keep up let the log fill, so the best one also paces the root. At first it did so from an eighth of the
  log's limit on. After a restart of the coordinators that refused 70% of a load that the cluster could carry: the root feeds lagging
  keepers slowly on purpose, and then gave writers half of that. Pacing now starts at half of the limit, where that restraint ends.
- With a store ten times slower, answers took 1.5 s. The credit covered 120 ms and two commits, and a commit of a full batch
  took 150 ms. It now covers the longer of the two, and batches shrink while their size is what makes commits slow. A limit
  on commit time alone would be wrong for a store that is slow whatever it writes, which needs large batches.
- Behind one slow host, answers took 1.08 s. Runs of 128 KiB made the shares lumpy, and the credit follows the largest
  share. A run now closes at a quarter of the credit. The two changes went in together, and all answers came within 1 s.
- To give the precise refusal at a cap, the origin let records past the credit whenever any cap was full. Reading found that
  failing handlers would then turn flow control off. Such records are now refused at once.

## Who waits, and who is refused

The audit found three faults in the wait at the origin, which was 0.3 s for everybody, and 0.1 s once a queue had stood for a second.

**Expedited calls took their client's share.** The first guess was that they used credit, but they were merged already. A client's
turn ended with its first bundle, and each expedited call ends a bundle, so a turn was a few bytes where the others had 16 KiB.
Beside a flood, such a client had 976 of 2,000 records and normal calls accepted. A turn now spans bundles and counts only records:
2,000 of 2,000. A normal `synchronize` still keeps its place behind its client's records, since programs submit and then
synchronize; but when those are refused it goes on. It needs no credit, as one unsent empty record serves every call.

**One slow commit refused a modest load.** No single wait serves both a stall and a flood.

| Way to tell them apart | Verdict |
|---|---|
| The backlog's size | Not built. 4 MB/s is a modest writer on three hosts, and a flood on 107 |
| Excuse all time in which the client was served below its usual rate | Not built. A steady writer that a flood elsewhere squeezes to its share would wait 3 s |
| Excuse whole gaps of over 100 ms | A store with commits of 90 ms, offered a quarter too much, answered in 1.14 s |
| **Compare the backlog with the client's own usual load, and excuse what a gap has over 150 ms** | Chosen. The same case, with the wider window below: 0.75 s. Commits that stall for 0.9 s refuse nothing |

A cluster that stays slower than a steady load, without stopping, still refuses it once the backlog is 0.5 s old.

**Large records on a slow disk.** The root's window was the progress of the last 200 ms, and must hold two batches. With commits of
100 ms it could never hold a larger batch than the last, so batches stayed at 512 KiB. It now spans 3.5 commits, up to 600 ms, and
batches grow by a quarter, not an eighth. Records of 4 KB accepted a second, in the simulator, on three hosts offered 20,000:

| Commit | Before | After | Slowest answer after | With a store six times slower for each byte |
|---|---|---|---|---|
| 10 ms | 10,600 | 10,400 | 0.51 s | 3,080 to 3,110 |
| 30 ms | 7,800 | 8,000 | 0.31 s | 2,280 to 2,530 |
| 60 ms | 3,700 | 5,600 | 0.41 s | 1,380 to 1,740 |
| 100 ms | 1,200 | 3,700 | 0.55 s | 980 to 1,390 |
| 150 ms | 790 | 2,200 | 0.70 s | 470 to 800, with answers at 1.00 s |

On the slower store with commits of 100 ms, a load of only twice its capacity had an answer at 1.09 s.

**Late verdicts in a flood.** On 107 machines 2% took over a second, since a receipt waits for the writer's own starved host.
The short wait now starts at a client's first refusal, not after a second, and a flooding client is given no turn while one of its
own requests has been unanswered for 0.5 s: what would be accepted late is refused in 0.1 s. At first any client's late answer
closed the turn. That would have shut a client out for as long as another used `wait_for_room`. A shorter `apply_lag` was not
tried: a wave that takes longer than it caps the rate, and the waves of 1,000 hosts are longer.

## Refusing in the client

At 110 machines a flood of 3 million a second got 69% of the best rate, and at 1,000 some verdicts took 1.4 s. The first guess
was the root's pacing. A profile of the writers' hosts showed otherwise. The submitting thread took 20% of the core and the client's
thread 13%, of which 10 points were `malloc` and `free`: each refused record was queued, sent, parsed twice, answered, and its callback
freed on another thread 100 ms later. The agent's loop took only 4%. Every free waits for the slowest host, and these were the slowest.

| Option | Verdict |
|---|---|
| A lower `max_in_flight` | Not built. No one number suits both a flood and a stall |
| The agent sends each client a credit | Not built. It adds a round trip to the usual path, for the sake of floods |
| **After a refusal, the client keeps in flight only what the agent left** | Chosen. Nothing changes until the first refusal |

The window grows by half a record for each accepted one, so the agent's queue always fills again and never runs dry. The client tells
the agent how many it refused. Without that the agent would take the client for a steady one, and let its records wait 0.5 s again.

| 110 one-core machines, 3 million offered; one run each | Accepted | p99 of an acceptance | Median refusal | Verdicts after 1 s |
|---|---|---|---|---|
| Before | 168,000 | 1,023 ms | 115 ms | 18,993 |
| After, with the root killed in the flood | 206,000 | 524 ms | 0 | none |

The second run also has cheaper callbacks in the load generator, and other changes of the same hour, so it is not this change's gain alone.
With no kill, one run took 200,000 in the flood against a best of 232,000, or 86%. In 60 s at 500,000 offered, 0.16% of the verdicts still took 1 to 1.25 s. Those were not profiled.

## How long a steady client waits

It waited out up to 2.5 s of a stall. The simulator was given one slow commit, under 4 KB records at 3,000 a second, where 8,000 fit:

| Longest wait at the origin | Stall of 0.7 s | 0.8 s | 0.9 s | 1.5 s |
|---|---|---|---|---|
| 3 s | none refused | none | none | none |
| **0.95 s** | none | none | none | 4,068 |
| 0.85 s | none | none | 2,299 | 4,068 |
| 0.7 s | none | 1,986 | 2,299 | 4,068 |
| The slowest verdict, whatever the wait | 0.81 s | 0.90 s | 1.01 s | 1.61 s |

The slowest verdict belongs to the records in the stalled commit. They can be neither refused nor confirmed until the store answers,
and "unknown" would be a worse answer. At 7,500 a second it passed 1 s from a stall of 0.7 s. So no wait at the origin can keep every verdict within 1 s,
and a shorter one only refuses more. The wait is now the longest that gives every refusal within 1 s. A flooding client no longer waits through a change of root.

## The root's memory

Under 12 MB a second the root grew by 18.7 MB, and in another run by 30, where the audit allows 18. The first guess was the
store's 16 threads, each with an arena of its own, but those held 1 MB each. The growth was in the event loop's arena, which held 85 to 120 MB
for a cache of 48 MiB, where a host's held 55 to 63. A host's frames are cut to size as they arrive. The root's were strings that had just doubled
to take a batch's last few bytes, so their waste followed the mix of batch sizes. Cut to size, the root takes 104 to 116 MB in all, against 132 to 157.

That was only half of it. On a loaded machine the root still stepped up by 48 MiB in 4 s, which is the cache's size and the time in which it turns over. Stopping etcd
for 80 ms in every 140, for 6 s, reproduces that. Memory in use rose by 8 MiB and free memory by 57: batches had grown, and no new frame fitted where an old one had been.

| The root's growth under that fault; one or two runs each | MiB |
|---|---|
| Frames cut to size | 67 |
| And `malloc_trim` each second, which holds the arenas for 2 to 9 ms. Not kept | 25 |
| The cache packed into blocks of 64 KiB that are used again, in place of cutting | 40, 41 |
| **And commits sent from one thread**, since each of sixteen kept over 1 MiB | 27, 33 |

The rest is working memory for larger batches, which buffers and `malloc` keep. It stays level afterwards, but it is more than the audit's 18 MB, so a store that turns slow
in the middle of that run still fails it. Hosts share their frames as before.

## The root's death

In the simulator, with the store's leader on the root's machine, frees flowed again after 0.87 s on average and 1.13 s at worst, of 40 seeds. Load made no difference.
Most of that is the store's election, which the model drew from 500 to 1,000 ms where etcd is set to 400 to 800. Correcting the model gave 0.73 and 0.94 s, which is no gain on
any machine, and the model has no split votes. Asking the store again 25 ms after a failure, not at the next probe, gave 0.72 and 0.91 s.

On machines the time had grown with the load, from 0.8 to 1.2 s. The likely cause is that each read of the head returned all the log that etcd held, which has been mended.
On a crowded machine with four local hosts, eight kills at 250,000 a second then took 0.4 to 0.9 s, with nothing refused. On 110 machines, one kill
at 250,000 took 0.8 s, and two in a flood took 0.8 and 1.1 s. A split vote would add another election. A standby could force one as soon as the leader's connection closes, with the message that `election.cpp` sends a lone
member. That was not built.
