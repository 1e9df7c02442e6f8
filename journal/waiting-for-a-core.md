# Waiting for a core

## The problem

After [the new path](path-of-a-change.md), a durable change still took 2.5 to 4 times its floor, and at 200 a second its p99 was 7.9 ms against 1.2. The guesses were the client's gap, an idle disk and the log's second copy.

## Method

`experiments/path_variants` marks each stage with its time and core, and has a switch for each variant. Variants took turns in one run, in phases of 0.1 to 0.5 s. The kernel's `schedstat` gave the time for which each thread
was ready and had no core.

## On cores that others use

Three cores that compilers shared, 300,000 rules, one phase each. Pairs are p50 / p99 in ms until in force.

| | 50,000 a second | 200 a second | A writer that waits, a second | The flushing thread waits for a core, % of the time |
|---|---|---|---|---|
| The usual slice | 3.0 / 11.8 | 5.7 / 9.6 | 246 | 57 to 67 |
| **A slice of 0.3 ms** for the flusher, the applier and the client's thread | 0.70 / 4.9 | 0.87 / 4.5 | 1,890 | 1 to 12 |
| The floor, with the usual slice | 4.6 / 11.1 | 4.4 / 9.2 | | |

A thread that woke on a busy core waited for the next tick, 4 ms away, and a change has six such wakeups. Since Linux 6.12 a shorter slice lets it in at once, with no larger share and no privilege.
[An earlier trial](agent-hops.md#what-did-not-help) missed this, since it shortened only the applier's. Earlier kernels ignore the request.

## On cores of their own

12 GB and 4,096 readers, with six of 32 virtual cores for the changes. **The hypervisor kept the cores waiting for 237 s in this run of 200 s,** so one variant's phases ranged from 1.1 to 60 ms. Only the medians of the stages
and the best phases say anything.

| Stage, at 50,000 a second | µs | With all three threads on one core |
|---|---|---|
| Half of the client's gap | About 150 | |
| From the client to the host, and through it | 90 | 50 |
| To the coordinator: TLS, TCP and a wakeup | 150, if it is not flushing | 95 |
| Half a cycle of the store | 235 | |
| Writing and flushing | 340 | |
| To the host | 160 | 110 |
| Applying, and the grace period | 80 | |
| To the client | 105 | |

That is 1.2 to 1.3 ms, where the floor's best phase was 0.57. Four hops and the gap are half of it. **So three processes cannot come within twice the floor on this machine, with this quick a disk.** The disk is not the cause:
two copies took 218 µs against 198 for one, and the disk idles for 130 µs of a cycle, most of it while the last batch is sent.

| Variant | Best phase, ms | Seen in the stages | Fate |
|---|---|---|---|
| As it was | 1.33 | The stand-in took the loop 300 times a second, and 500 for a writer that waits | |
| A short slice | 1.41 | Nothing: these threads waited for a core for under 10% of the time | Kept, for the table above |
| And no summons of the stand-in | 1.25 | 7 handovers a second; a writer that waits saves about 60 µs | Kept in part: it is summoned after two long jobs, for as long as the last one took |
| And no gap at the host; a longer watch on the grace period | 1.28; 1.33 | The grace period's median was 5 µs already | The host's gap is now half of the client's, so that it seldom binds |
| All those, with the next write started before the last batch is sent | 1.13 | A cycle of 462 µs against 459, and the batch leaves 45 µs later | Lost. The write is only a third of a commit, and the thread must come back to flush |
| With a client's gap of 100, 350 or 500 µs | 1.33, 1.11, 1.23 | Slow moments had stretched the usual gap to 900 µs | Among a few hosts, the gap now stays near 100 µs for each member |
| With the client sending at each receipt | 1.16 | Its records arrive as the next flush begins, a little too late | Lost |
| With each thread pinned; with idle spinners that keep the cores awake | 1.28; 1.18 | Spinners save about 25 µs a hop | Only a measure of the wakeups |

Other ways to write two copies were slower: `O_DIRECT` with one flush took 237 µs, and with `RWF_DSYNC` 264.

## The tail

Writing the next segment took 20 to 70 ms every 2 s, which is over 1% of the time, and commits queued behind it. It is now spread over the time in which a quarter of the active segment fills. Its gain by itself is
**not shown:** that phase fell in the run's worst minute. A host's cache takes the disk for 2 to 3 ms twice a second, and was left alone. The rest of that run's tail was spread over every wakeup of an idle virtual core.

## Three coordinators

With four hosts, a commit took 1.6 ms and the store idled for 0.43 ms after each, mostly while the batch went to the hosts. The client's gap was 1.1 ms. The next commit now starts before those sends, and the gap is 0.5 ms.
Half a commit, a whole one, 1.1 ms of hops and half the gap remain, which adds up to 3.8 ms against an aim of 3.0.

## Results

a3eb4222 and d570152, which has other changes too, ran in turn on 32 virtual cores, in phases of 1 to 3 s. The third run of the new code was cut for time. No answer was wrong. Pairs are p50 / p99 in ms until in force.

| | Before | After | Floor, once |
|---|---|---|---|
| Seconds that cores waited | 0.2, 0.2, 2.9 | 5.8, 1.0 | |
| 12 GB and 4,096 readers, 50,000 a second | 1.28 / 3.5, 1.33 / 6.9, 2.1 / 8.4 | 5.0 / 15, 1.72 / 7.3 | 0.55 / 3.1 |
| The same, a few seconds later | 1.41 / 5.4, 1.36 / 8.4, 2.0 / 10.6 | 3.0 / 12.5, 1.41 / 4.7 | |
| Coordinator + host, % of a core | 61 + 56, 62 + 54, 56 + 49 | 50 + 51, 58 + 60 | |
| M reads/s | 547, 537, 464 | 452, 474 | 483 |
| 200 a second | 1.41 / 6.3, 1.30 / 2.7, 1.50 / 5.7 | 1.76 / 12, 1.44 / 3.6 | 0.69 / 2.5 |
| A writer that waits, % of bare flushes | 29, 29, 31 | 22, 27 | |
| Four hosts and a million rules, 50,000 a second | 5.7 / 10.9, 5.3 / 10.2, 6.9 / 14.7 | 5.3 / 10.9, 4.7 / 9.3 | |
| A million rules, with a busy loop on each serving core, 50,000 a second | 8.7 / 13, 8.5 / 15, 8.7 / 16 | 2.4 / 9.3, 2.3 / 9.8 | |
| The same at 200 a second | 7.0 / 15, 7.1 / 16, 4.0 / 12 | 1.9 / 6.9, 2.2 / 10 | |

On busy cores the median is 3.7 times lower. **On cores of their own no gain is shown, and the new runs were the worse.** Times follow the hypervisor's waits, which fell mostly on the new code, but these runs cannot rule out a loss,
in latency or in reads. Four hosts gained less than the stages promised.

On busy cores with a million rules, `rules apply --wait` took 0.72 and 0.76 s for a million edits, and 0.7 ms for one at a time. The C client made 2.1 million a second. Those are as before. `rules replace --wait` took 15 to 17 ms,
of which 9 are the program's start.

## Not built

The Unix socket and the one process [were built later](one-process-or-two.md).

| Design | Estimate from the stages |
|---|---|
| The host pulls records from a ring in shared memory when a batch wakes it | Saves 135 µs and a quarter of the agents' CPU, which still leaves 2.1 times the floor. The root cannot pull them itself, since the host numbers, refuses and resends records |
| A Unix socket between the members of one machine | TCP's own code is about 7% of the agents' time. Wakeups are over 20% |
| A blocked caller reads its own receipt | One hop of five for a writer that waits. Its aim leaves 200 µs for all five |
| Two commits to etcd in flight | At most 0.8 ms. The root would need a second ledger for what is not yet committed |
| **One process for a lone coordinator and its only host** | Two hops fewer, and the one design that would meet the aim. They could no longer fail and restart apart, and one loop would serve two workers |
