# Four slowdowns, traced

[The final figures](figures-of-0-8.md) were worse than release 0.7.0's in three places, and one miss between tables had no known cause. Times are from a machine with 32 virtual cores that ran nothing else.

## A reload

During a full reload of 12 GB, the longest change took 77 to 138 ms, against 22 to 42 in 0.7.0.

[`experiments/durable_path/reload`](../experiments/durable_path) samples every thread on the serving cores, and shows what ran during the longest waits. Each of three runs had one wait of 75 to 115 ms, just after the switch.
The next longest took 16 to 27. No agent was busy in it, which ruled out the tidier and the freeing of the old table. We then wrongly guessed at the pacer, and at marking the heap for core dumps.

A smaller trace, with whole stacks, showed the history's thread inside `rename` at that point, freeing a file. The benchmark loads the same file twice, and the history has a name for each loaded file.
So the history's name was the last one of the first copy, and linking the second copy freed all its blocks at once. This disk discards what is freed, and the log's flush waits behind that.
It was [an old bug](bugs/replaced-file-is-freed-at-once.md) by a new way. The fix frees that copy in steps. Only a file that had been loaded before could cause it.

| At 50,000 changes a second, in ms | Before | With the fix |
|---|---|---|
| Seconds that the hypervisor kept the cores waiting | 12, 4.8, 2.4 | 40, 1.4, 31 |
| p99 with no reload | 8.2, 7.1, 3.5 | 16, 4.4, 11 |
| p99 in the reload | 10, 8.0, 8.0 | 20, 6.0, 17 |
| Its p99.9 | 58, 94, 82 | 40, 21, 24 |
| Its longest change | 76, 117, 104 | 71, 39, 30 |

The two columns are from different machines, and the first was traced. The run with 71 ms was held up badly, and took 50 s where the others took 28 and 33. It was not traced.
One traced run of 0.7.0 also took 49 s, and had 58 ms. Its longest waits came while huge pages were being cleared.

The fixed code, at 66b69f13, then took turns with 0.7.0, with no trace. Its longest change is level with 0.7.0's again.

| In ms | gracetree | Release 0.7.0 |
|---|---|---|
| Seconds that the hypervisor kept the cores waiting | 11, 6.2, 0.9 | 25, 7.4, 2.8 |
| p99 in the 3 s before the reload | 8.2, 5.4, 5.3 | 11, 6.1, 8.9 |
| p99 in the reload | 10.9, 8.9, 5.8 | 17, 8.9, 6.0 |
| Its p99.9 | 20, 14, 14 | 67, 14, 10 |
| Its longest change | 33, 18, 24 | 90, 22, 21 |
| Its seconds | 31, 30, 29 | 48, 30, 30 |

## Lookups without sets

In rounds of 0.05 s, `fw1_10k` had made 24 million lookups a second under changes, against 37. **That did not repeat in longer rounds.**
Four copies of `classifier-bench --bursts 32 --seconds 0.4 --rounds 9 rule-sets fw1_10k` ran at once, on eight cores each, in three turns with 0.7.0. Cells are the median of the twelve, and their range.

| Millions a second | gracetree | Release 0.7.0 |
|---|---|---|
| No changes | 36.7 (26.6 to 38.2) | 38.4 (37.1 to 38.9) |
| Under changes | 33.0 (28.3 to 34.5) | 34.9 (31.2 to 36.6) |
| `rte_acl`, which is the same code in both | 8.2 (6.6 to 8.7) | 8.5 (8.1 to 8.8) |
| Under changes, over `rte_acl` in the same round | 3.9 (3.3 to 4.3) | 4.1 (3.7 to 4.4) |

So the new code was 5% slower where `rte_acl` was 4% slower. Single rounds of either version fall to about 22, as they also did [before 0.7.0](cost-of-the-fixes-of-0-7.md).
Callgrind counted the instructions for each lookup in the same table, over 320,000 packets.

| Instructions | gracetree | Release 0.7.0 |
|---|---|---|
| In bursts of 32, with or without a replacement after every 20 bursts | 203.3 | 202.6 |
| One at a time | 499 | 480 |

Asking whether the table has sets costs about 20 instructions for each call. That is 0.3% of a burst, and **4% of a single lookup**, which was not timed.
A separate function for tables with sets saved 4 of them, and was not kept.

## Two floods

Two clients reach about a sixth less than in 0.7.0. The host's applier is busy all the time, so its time for each change sets the rate.
`perf` sampled both versions in turn, three times. The second run of 0.7.0 was slow in every thread, so the last column has only the other two.

| The applier's ns for each change | gracetree | Release 0.7.0 | More than in 0.7.0 |
|---|---|---|---|
| Millions a second, untraced | 3.20, 2.90, 3.28 | 3.51, 2.51, 3.89 | |
| The whole thread | 354, 349, 349 | 307, 352, 288 | 47, 61 |
| The pages of [conditional edits](conditional-edits.md) | 28, 27, 26 | None | 28, 26 |
| Allocating a block | 27, 24, 29 | 21, 22, 18 | 6, 11 |
| Choosing among tables, sets and the other kinds of record | 15, 15, 14 | 9, 12, 10 | 6, 4 |

No other function grew by more than 4 ns. So half of the loss is the price of `--if-unchanged-since`, and the rest is spread thinly. Allocation may be slower because a page of 1 MiB crowds the cache, but that was not tested.
[Earlier attempts](floods-and-neighbours.md#where-a-floods-time-went) at the pages gained nothing. A verdict follows from the log alone, so every replica must note every edit, whether or not anyone will ask.
Another thread could do that, but a successor would then have to finish its work after a kill. It was not built, and **the rate stays missed.**

## Other tables beside a load

While one table loads a million rules, the others' p99 is 13 to 17 ms, against a calm 5.5 to 5.9. Most of the delay comes before the verdict.
`perf` recorded each switch of threads during three loads, in each of three runs. The slowest 1.5% of changes came 76 to 190 ms into a load, and were waiting for 145 to 194 ms in all.

| During those waits, the mean number of | |
|---|---|
| Cores that build the table | 20 to 21 |
| Building threads that wait over 1 ms for a core | 25 to 33 |
| Threads of etcd that do | 0.6 to 0.8 |
| Appliers that do | 0.4 to 0.8 |

No serving thread waited long for the disk. So the seven members of this benchmark crowd their one machine. Each starts builders for all the cores that [bulk work](bulk-work-yields.md) may use,
and etcd and the appliers then wait for a core.

To test that, `experiments/flow_variants/own-cores BUILD 4 calm insert load` gave each member four cores of its own, as separate machines would. They still shared a disk. These are three runs at 66b69f13.

| Another table's p99 | ms | Over the calm p99 |
|---|---|---|
| Calm | 5.6, 5.5, 6.2 | |
| Beside a load, which took 0.43 s | 11.7, 9.5, 8.8 | 2.1, 1.7, 1.4 |
| Beside 50,000 insertions, and then erasures | 12.2, 13.1, 15.2 | 2.2, 2.4, 2.5 |

So with cores of their own, a load meets the aim of twice in two runs of three. Insertions still miss it. No code was changed for this, since only members that share a machine would gain.
