# The path of a change

## The problem

A durable replacement took twelve times its floor. A trace of system calls, at 200 changes a second on one host, showed one change's life:

| Step | µs |
|---|---|
| Three timers of up to 4 ms: the client's, the host's and the root's | About 3,000 at the median |
| Behind a batch that only said "freed through" | 0, or up to a flush |
| From the caller to the client's thread, the host, the root and its commit thread | 650 |
| Writing and flushing | 420 to 680 |
| Back to the root and the host, and applying | 250 |
| A timer before the first look at the grace period | 90 |
| The report to the root, its `Grant`, and the client's thread | 220 |

## The roofline

One flush runs at a time, so under load a change waits for half of one and then for its own. The floor adds two wakeups. The agent needs four, since the client, the host
and the coordinator are three processes, and its log [has two copies](lone-log.md), which makes a flush 1.4 times as long. So about 1.5 times the floor is the least
that this design can reach.

## What changed

"By itself" is p50 in ms with only that change taken out, at 500 changes a second, against 0.36 with all. The log was in memory, to leave the disk out.
These are single runs on a machine with a load average of 100, where a run differs from the next by as much as the gains do.

| Change | By itself |
|---|---|
| The root starts a batch when the store is free, and a writer's gap is a quarter of its quickest answer | Most of the gain: about 3 ms |
| A request with no other in flight is written by its caller | 0.41 |
| A lone coordinator with one host flushes on the thread that received the request | 0.38; and 180 µs of its time for a commit, against 110 |
| The applier watches the grace period for up to 50 µs, unless that has lately been in vain | 0.40; in force came 70 µs after the receipt, against 10 |
| The only member takes its own claim for completeness, and reports with its next request | 0.43; likewise 70 µs after the receipt |
| News of frees waits 9 ms for a batch with records | 0.28, which shows the noise: in memory a second flush costs nothing. At a low rate it halves the flushes |
| A client allocates nothing for each change | Of 1.5 million a second offered, 0.84 million were taken without it, and 1.19 with it and the compact store |

What is left is waking threads: two thirds of a waiting writer's time is the kernel's, and most of that is in switching and in waking an idle virtual core. TLS is 5%.

## Results

A table of 12 GB with 4,096 readers, on 32 virtual cores of which six serve. Release 0.5.0, the new path and the floor ran in turn, three times, in phases of 2 to 4 s. No answer was wrong.
The hypervisor kept the cores waiting during the new path's runs, and each wakeup pays for that. Times are p50 / p99 in ms until in force.

| | First | Second | Third |
|---|---|---|---|
| Seconds that cores waited: 0.5.0; the new path and the floor | 7; 67 | 0.2; 15 | 0.5; 4 |
| 50,000 a second: 0.5.0 | 8.2 / 28 | 5.4 / 11.1 | 5.6 / 12.2 |
| The new path | 4.5 / 17 | 2.5 / 8.9 | 1.5 / 4.7 |
| The floor | 1.0 / 8.7 | 0.60 / 1.9 | 0.61 / 4.4 |
| Per cent of a core, coordinator and host: 0.5.0; new | 37, 24; 43, 44 | 32, 19; 51, 55 | 34, 21; 58, 75 |
| p99 from the agent until freed, under: 0.5.0; new | 34; 34 | 8.4; 17 | 8.4; 4.2 |
| 200 a second: 0.5.0 | 6.3 / 20 | 3.4 / 8.0 | 3.2 / 7.4 |
| The new path | 2.3 / 14 | 1.6 / 8.2 | 1.4 / 4.2 |
| The floor | 0.82 / 7.4 | 0.73 / 1.4 | 0.74 / 1.3 |
| The new path's per cent of a core; p99 until freed, under | 15, 11; 17 | 16, 13; 17 | 12, 9; 4.2 |
| A writer that waits; bare flushes, a second | 488; 2,242 | 550; 3,052 | 1,214; 3,212 |
| Taken of 1.5 million a second for 30 s | 685,000 | 755,000 | 701,000 |
| Its p99, with the writer's own lag | 382 | 8,500 | 7,500 |
| The C client, flat out, with uniform numbers | 535,000 | 513,000 | 628,000 |
| Pulses of 200,000 a second from four writers, just after the flood | 30 / 79 | 7.7 / 44 | 7.1 / 25 |
| Three coordinators, four hosts, a million rules | 5.8 / 11.8 | 5.5 / 9.8 | 5.7 / 10.4 |

The quietest run is at 2.5 times the floor's median at 50,000 a second, and 1.8 times at 200, so the target of twice is missed. The highest rate has not moved. [Its limits](highest-durable-rate.md) have an entry of their own.
With three coordinators the root committed every 2.4 ms, so a change takes 2.3 commits.

## Where the rest of the median goes

System calls were timed from inside the three processes, at 50,000 a second on five cores that compilers shared. The sends and the flush are medians; the rest is read from a few cycles.

| Step | µs |
|---|---|
| Half of the client's gap, which came to about 300 with the timer's lateness | 150 |
| Through the host to the coordinator | 60 |
| Half a cycle of the store, and the change's own flush of 600 | About 1,050 |
| Of that cycle, with the disk idle | 300 |
| To the host, applying about 40 changes, and to the client | 130 to 220 |

The disk idles since the root sends the last batch before it writes the next, and the woken host may take its core for 250 µs. Also, one flush of over 1.5 ms summons the loop's stand-in for
the next 25 ms, and each of those flushes then ends in a handover. These variants took turns in phases of half a second, in three runs of 10 to 14 phases each. Figures are each run's medians.

| Variant | p50, ms | Coordinator, % | Host, % |
|---|---|---|---|
| As it is | 2.3, 2.0, 1.5 | 38, 37, 45 | 28, 27, 33 |
| The stand-in is summoned for 2 ms | 1.9, 2.0, 1.4 | 35, 31, 39 | 27, 28, 35 |
| Twice the client's gap | 1.9, 2.4, 1.6 | 31, 30, 35 | 22, 22, 28 |
| Half of it | 2.2, 2.1 | 39, 37 | 30, 29 |
| No gap at the host | 2.2, 1.8, 1.8 | 39, 37, 44 | 27, 27, 34 |

**None was kept.** One variant's phases ranged from 0.8 to 4.4 ms, and the floor's from 0.3 to 2.7, so no gain in time is shown. The longer gap saves a fifth of the agents' CPU, but must add to the wait. The
shorter summons is the one to try on a quiet machine, with a fleet too: a second slow flush could then keep messages waiting for 25 ms.

The plan after that is to start the next write before sending the last batch, and to have the root say when its flush is due to end. A client could then send once a cycle, just in time, which
saves both its gap and two thirds of the messages. [Both were tried later](waiting-for-a-core.md#on-cores-of-their-own).

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Send when the last receipt comes | The disk would idle for a round trip in each cycle, and a fleet's writers would wait for a whole wave |
| Send each record at once | A message costs each of three threads 15 µs or more, which is most of three cores at 50,000 a second |
| Always start a batch when the store is free | A leaf pays about 100 µs for each. So the gap is 100 µs for each other member, up to the earlier 4 ms, and a fleet of over 40 hosts gets no more batches than before |
| Flush on the root's thread with several hosts too | Their reports would wait for the next flush |
| Two flushes in flight | The log proves its end by having at most one torn record |

## What it costs

One host gets up to ten times as many batches. Each counts for about 400 bytes of log, so at 50,000 changes a second the log grows two or three times as fast, and checkpoints come that
much more often.

## An idle system

An idle `gracetree up` woke 216 times a second, 145 of them in its agents. It now wakes 29 times, 19 in its agents. The thread that stands in for a long job sleeps while no jobs come, and
nothing polls for signals. With one coordinator, heartbeats, ticks and probes may wait 100 ms for a wakeup that comes anyway, so they fall into step at five a second.

`up --hosts 2` took a quarter of a core, where the aim was a tenth. The three etcd members alone took 9.9% with their agents paused. `GOMAXPROCS=1` brought that to 7.6%, and heartbeats
80 ms apart to 6.4%. [A later entry](idle-etcd.md) takes it from there.

## What stays

- [Late verdicts with slow commits](bugs/verdicts-late-at-110-machines.md) and [starved coordinators](bugs/starved-coordinators-find-no-root.md) come from flow control's waits and from etcd's
  timeouts. The timers that went were 12 ms of that second: the longest verdict is still 1.3 s.
- `RuleClient` still works out what a change costs. A remote client needs none of that, since `gracetree serve` runs on a host and does it there. In the agent it would
  decode and encode each record again on the event loop, and every replica that wraps the classifier's would have to pass a new call on.
