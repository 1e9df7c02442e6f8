# Shorter commits, and several in flight

**Problem.** With three coordinators and four hosts, a change took 5.2 to 5.8 ms at the median, where the floor takes 1.05. The target was 3. [Most of that time was the commit](where-the-time-goes.md).
With the coordinators apart, a change also waited for the rest of one commit before its own began.

All figures are from 32 quiet virtual AMD EPYC cores, with etcd 3.4.23, at 50,000 changes a second. Pairs are p50 / p99 in ms.

## The roofline with etcd

A bare client sent conditional transactions of 1.5 kB to the leader of three members, one after another, with nothing else running. A record that arrives at random waits for half of one commit and then for its own.
Each row is the range of three runs of 1.5 s, and changes one thing against the row that it names.

| Bare etcd | A commit, p50 | A record, p50 | A record, p99 | Leader's CPU for a commit |
|---|---|---|---|---|
| A. Over TLS, as in 0.7.0 | 1.42 to 1.72 | 2.2 to 2.7 | 4.2 to 10 | 1.6 to 1.7 |
| B. A, over a Unix socket | 1.26 to 1.48 | 2.0 to 2.3 | 3.6 to 4.5 | 1.3 to 1.5 |
| C. B, with no read of the head on success | 1.25 to 1.61 | 1.9 to 2.5 | 3.7 to 4.5 | 1.4 to 1.5 |
| C, with gRPC's pings unanswered | 1.20 to 1.59 | 1.9 to 2.5 | 3.4 to 4.6 | 1.3 to 1.5 |
| C, with `GOMAXPROCS=1` | 1.40 to 1.84 | 2.2 to 2.9 | 5.1 to 8.2 | 1.1 to 1.2 |
| D. C, with `GOMAXPROCS=2` | 1.21 to 1.35 | 1.9 to 2.1 | 3.8 to 5.4 | 1.2 to 1.4 |
| D, with the blocks of etcd's log written out ahead | 1.16 to 1.31 | 1.8 to 2.1 | 4.1 to 5.5 | 1.2 to 1.4 |
| D, with a snapshot every 1,000 entries | 1.27 to 1.35 | 2.0 to 2.1 | 4.5 to 4.9 | 1.3 |
| D, with `GOGC=400` | 1.33 to 1.47 | 2.0 to 2.3 | 3.7 to 5.3 | 1.3 to 1.4 |
| D, with bbolt committing every 20 ms or every second | 1.28 to 1.44 | 2.0 to 2.2 | 4.3 to 5.4 | 1.3 to 1.5 |
| E. D, with both changes to the log and snapshots | 1.23 to 1.30 | 1.9 to 2.0 | 4.3 to 4.6 | 1.2 to 1.3 |
| E, with two in flight, 0.5 ms apart | 1.53 to 1.54 | 2.0 | 4.7 to 5.6 | 1.0 |
| E, with four in flight, 0.3 ms apart | 1.90 to 2.10 | 2.3 to 2.5 | 5.9 to 6.7 | 0.8 to 0.9 |

So **etcd alone costs a record about 1.9 ms, whatever is tuned**. Over half of the leader's CPU time is in the kernel, mostly switching and waking threads. Commits in flight gain nothing here, because the leader
reports no commit while it flushes the next entry. The way to the root takes about 0.9 ms more and the wave 0.8, which puts the least for this design near 3.6 ms. The target of 3 needs [a log without etcd](own-log.md), or fewer hops.

## Coordinators together

These variants took turns in one running cluster of three coordinators and four hosts, with 200,000 rules and 16 busy readers. [experiments/commit_variants](../experiments/commit_variants) has them.
Each cell has the median until in force in three runs of 2 s. A row's own runs differ by up to 0.3 ms, and by more where etcd was restarted for it, as in the last four.

| Variant | p50 | p99 | A commit, mean |
|---|---|---|---|
| Writes go through a thread and TLS, as in 0.7.0 | 5.5, 5.4, 5.5 | 10.2, 9.4, 9.1 | 2.4 to 2.5 |
| **Writes go from the event loop over a Unix socket** | **4.5, 4.5, 4.4** | **8.4, 8.2, 8.4** | 1.85 |
| That, and the batch goes to the children before the next commit starts | 4.4, 4.4, 4.5 | 7.9, 8.4, 8.4 | 1.8 |
| That, and a client sends every 0.25 ms, with no gap at its host | 4.2, 4.2, 4.6 | 9.4, 8.9, 9.6 | 1.8 to 2.0 |
| That, every 0.1 ms | 4.0, 4.1, 4.5 | 8.2, 9.3, 10.2 | 1.7 to 2.0 |
| Two commits in flight, 0.8 ms apart | 4.2, 3.9, 4.6 | 9.3, 7.7, 9.8 | 1.9 to 2.3 |
| Three in flight, 0.5 ms apart | 4.2, 4.4, 4.6 | 9.3, 9.6, 10.4 | 2.4 to 2.6 |
| `GOMAXPROCS=2` | 4.2, 4.5, 4.3 | 9.3, 9.3, 11.5 | 1.7 to 1.9 |
| `GOMAXPROCS=8` | 4.2, 4.9, 5.0 | 7.1, 9.4, 10.6 | 1.7 to 2.1 |
| A snapshot every 1,000 entries | 4.5, 4.2, 4.8 | 8.2, 8.2, 8.7 | 1.8 to 2.0 |
| That, and `GOGC=400` | 4.1, 4.9, 4.6 | 8.9, 9.3, 8.4 | 1.7 to 2.1 |

Only the socket was kept. etcd 3.4 serves TLS through Go's web server, with several more goroutines in the way, and a plain socket through gRPC's own server. The bare client gains 0.2 ms a commit from that.
The root gains 0.6, since it also saves the waking of two threads. We did not separate those two parts in the cluster.
Shorter gaps and a second commit each gain about 0.2 ms at the median, but lose at p99, and take two to five times the messages from writers, or half as many commits again.

The 4.5 ms now divide into 0.9 on the way to the root and back to the client, 0.95 waiting for a batch, 1.85 in the commit, and 0.8 in the wave. The commit and the wave were measured at the root, the wait is half a commit, and the first is the rest.

## Coordinators apart

Here a commit is mostly travel, so the root proposes the next batch without waiting. Each write is conditional on the exact head that the one before it proposes. Nothing in the store or on the wire changes, so a root of 0.7.0 can take over at any moment.

`bench/day/run calm --hosts 4 --calm-s 3 --apart-ms N` ran in turn with 0.7.0. Cells are the healthy wait of each run.

| Round trip | 0.7.0 | 4d906bac | The coordinators' cores: 0.7.0; now |
|---|---|---|---|
| 20 ms | 43 / 66, 42 / 68, 42 / 66 | 27 / 65, 26 / 45, 27 / 52 | 1.0; 3.1 |
| 60 ms | 115 / 161, 114 / 154, 113 / 155 | 70 / 82, 69 / 79, 70 / 80 | 0.8; 2.0 |

The least is the round trip and the 4.5 ms above, so the medians are within a tenth of that. At 20 ms the p99 is about one more round trip. We suppose that those changes follow an overtaken write, or one that was over 2.5 round trips old, but did not trace them.

Overlapping costs no throughput in the simulator's model of one-core machines, in one seed. Offered 1.5 million a second, it took 430,000 to 450,000 at 20 ms, against 410,000 to 450,000 with one commit at a time. At 60 ms it took 510,000 to 640,000, against 400,000 to 440,000.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is the next batch made from? | A second ledger, which applies proposed batches. Only the intake reads it | Letting every part of the root see proposals, since frees and answers must rest on commits alone |
| What may follow a change of members, settings or tables? | Nothing, until it is committed. Trims, checkpoints and finished handlers may be followed | Following everything, which would make each watch of the root reason about two sets of members |
| When do commits overlap? | When a majority answers the root in 5 ms or more, and a commit takes under 2.5 times that | Whenever commits are slow. By the bare runs above, we expect commits that wait for disks only to queue behind each other's flushes |
| How often? | 16 times a round trip, and at least 2 ms apart | More often, since each commit costs every coordinator about a millisecond of CPU time |
| What if a write overtakes another? | It fails its condition, and all pending writes are sent again in order | Waiting for the timeout of 200 ms |
| How is overtaking kept rare? | A write that follows an open one waits until etcd has acknowledged an empty HTTP/2 `SETTINGS` frame | Sending at once. With four in flight, 141 to 194 writes failed in 1.5 s, against 15 to 21 with a ping after each. etcd closes a link that pings that often |

The simulator runs its whole chaos with the coordinators up to 60 ms apart and one write in twenty open to overtaking (`gracetree-sim chaos --distant`), and `planted_pipeline.cmake` has the planted bugs.
The case `history/distant-coordinators` checks a recorded history on real processes.

## Beside 0.7.0

These runs of 4d906bac had a million rules, four hosts and 16 busy readers, and took turns with 0.7.0. They include all else that changed since that release, such as the history's writes.
The hypervisor held the new code's runs up far more. Those runs were also longer, and had a day with 100 hosts, so we cannot say how much of the delay fell on these rows. They neither confirm nor refute the gain of 1 ms above.

| | 0.7.0 | 4d906bac |
|---|---|---|
| The hypervisor's delay, s | 1.3, 0.3, 0.8 | 27, 6.7, 12 |
| Three coordinators, 50,000 a second | 6.2 / 11.3, 6.0 / 10.4, 6.0 / 10.9 | 8.7 / 20, 4.6 / 8.7, 5.7 / 11.8 |
| Five coordinators | | 6.5 / 13.5, 5.3 / 10.0, 6.1 / 12.7 |
| The floor, with three | | 1.08 / 1.6, 0.94 / 1.4, 1.05 / 1.5 |
| Three coordinators, 200 a second | 4.6 / 9.1, 4.4 / 7.4, 4.6 / 8.2 | 5.6 / 11.3, 3.8 / 8.4, 4.1 / 9.8 |
| Thousands taken of 1,500 a second | 1,004, 1,125, 1,079 | 826, 1,074, 992 |
| The root's etcd is killed, 6 hosts: the worst healthy wait | 766, 466, 760 | 73, 74, 68 |
| The same with 100 hosts | | 77, 86, 79 |
| The root is paused, 100 hosts | | 500, 530, 507 |
| Hosts restart in turn, 100 hosts | | 115, 148, 119 |

The days had faults of 1.2 s, and with 100 hosts tables of 5,000 rules. A paused root stayed within its 600 ms, but nothing here was aimed at it, and its wait varies by 100 ms with the phase of the last heartbeat.
Restarting hosts still misses its 50 ms with 100 hosts, and 0.3 to 1.3% of those waits left out a healthy host.

## What we got wrong

- We believed that etcd replaces a socket that it finds at its start. It refuses to listen, so a killed coordinator's next etcd died once. The agent now removes the socket first.
- We expected the gain from etcd's settings, and from commits in flight. A crowded machine agreed: there `GOMAXPROCS=2` took a third off a commit. On quiet cores neither gained anything.
- The first measure of distance was the quickest of six round trips. A flooded root that had just taken over measured its own queue, 7 to 26 ms, and overlapped its commits for that. The round trips must now agree with each other.
- The intake at first forgot an idle writer when a batch was proposed, and not when it was committed. That forgave a busy writer its share, and two of the simulator's floods missed their deadlines.
- The case `healthy-cluster-refuses-a-torrent` has commits of 0.3 s on slow disks. Letting up to three full batches overlap there refused 11,848 records in place of 13,711, and commits took up to 0.96 s. It was not kept.
