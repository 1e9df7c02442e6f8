# Pulses of inserts and deletes

## The problem

`gracetree-bench-writers pulses` has four writers insert and delete rules under random numbers, 200,000 a second for every other 250 ms. At 12 GB with 4,096 readers, p99 until in force was 30 ms. The aim is 10.

## Where the time goes

A temporary trace stamped each batch at the root and on the host, and one edit in 16 at its writer. These are three runs of two phases on a 32-core virtual machine that ran nothing else, before the changes below.
The hypervisor kept its cores waiting for 19 to 34 s in each run. p50 was 7.1 to 17 ms, and p99 27 to 115. The table is of the quietest phase.

| Mean ms | Edits near the median | The slowest 2% |
|---|---|---|
| The writer is late | 0.3 | 1.3 |
| Until its commit begins | 1.9 | 9.5 |
| The commit | 0.8 | 5.3 |
| Until the host begins to apply | 2.1 | 3.0 |
| Applying the batch | 1.1 | 4.6 |
| The grace period | 0.1 | 0.8 |
| Until the writer knows | 0.9 | 3.7 |

An edit took **2.7 µs** to apply, which is 55% of a core at this rate. The same thread runs the host's loop, and was busy for 75 to 90% of a pulse. So the host was nearly saturated, and each slow commit left a backlog that drained slowly.

The earlier guess was that the phase and the ring, which each edit takes from every reader, were the cost. They are about a tenth of that thread's profile. With one reader an edit still took 1.9 µs,
and readers slow a replacement in place, which writes neither, by more: from 0.42 to 0.71 µs. Callgrind counted 6,600 instructions for an edit.

## What changed

Each was measured by itself, on five cores of a busy machine.

| Change | Gain |
|---|---|
| Single insertions and erasures stay in the replica's run. They no longer read the totals twice, search through a view, or build a `Result` | 6,580 to 5,550 instructions. Beside four readers, 978, 1,096 and 1,241 ns became 841, 922 and 950 |
| Matches are decoded in place, the LEB128 loop is unrolled, an erasure fetches no home bucket, and the judge works out one footprint fewer | 5,550 to 5,290 instructions; the time was lost in the noise |
| Huge pages are reserved once a loaded table has grown by 256 KiB. A load counted as a full reserve, so the applier itself took the first 64 MiB in small pages | Its stalls of 3 ms, one for each 32,768 insertions, are gone but for the first |
| Waiting batches are applied for up to 1 ms with no turn of the loop between them | See below |

An applier that was behind still served its loop after each batch, and so sent receipts to four clients and a report to the root. A backlog did not make the work any cheaper. Three designs took turns in one cluster, with 8 million rules,
at 400,000 a second so that the thread was about as busy as above:

| | p50, ms | p99, ms | The host's share of a core |
|---|---|---|---|
| A turn of the loop after each batch | 5.5, 4.8, 4.4 | 25, 50, 18 | 46 to 48% |
| **Waiting batches first** | 3.7, 2.8, 4.9 | 13, 9.6, 18 | 44 to 47% |
| [The loop on a thread of its own](../experiments/path_variants/applier_never_serves.patch) | 3.7, 3.1, 4.3 | 13, 8.8, 13 | 52 to 55% |

The last is as quick or a little quicker here, but takes more CPU, and adds [wakeups](agent-hops.md) to every change at the usual rates.

One epoch for a group of records was not built. It would save little more than that tenth. It would also need a successor to tell from one mark that several records have taken effect, and their frees to share one position.

## Result

0d15ae1 and 4a56213 took turns three times, with 12 GB, 4,096 readers and the trace. The later commit also has [shorter hops](one-process-or-two.md). Pairs are p50 / p99 in ms until in force. No answer was wrong.

| | 0d15ae1 | 4a56213 |
|---|---|---|
| Seconds that the hypervisor kept cores waiting | 76, 32, 19 | 32, 82, 4.7 |
| Pulses for 5 s | 8.9 / 35, 7.4 / 22, 6.5 / 29 | 6.3 / 24, 14 / 55, 2.9 / 9.3 |
| Their ns to apply an edit | 2,789, 2,740, 2,646 | 2,342, 2,392, 2,429 |
| Their ms in commits of over 5 ms | 58, 20, 23 | 100, 618, 7 |
| Thousands of replacements taken a second, of 1,500 for 8 s | 1,304, 1,329, 1,262 | 1,361, 1,174 (for 30 s), 1,400 |
| Their p99 | 73, 73, 64 | 73, 106, 61 |
| Their ns to apply | 653, 639, 700 | 614, 646, 609 |
| Seconds of a reload | 60 (the machine's first use of that memory), 37, 37 | 31, 31, 29 |
| 50,000 a second in it: p99; the longest | 33, 12, 29; 79, 24, 62 | 13, 21, 7.0; 45, 67, 21 |
| 50,000 a second for 3 s | | 3.7 / 14, 2.7 / 10, 1.2 / 2.7 |
| 200 a second for 2 s | | 1.8 / 11, 2.7 / 15, 1.3 / 3.8 |

**The aim is met only in the one quiet run.** In the other two, even 200 changes a second had a p99 over 10 ms. An edit still takes half a core at this rate, so a stall of the disk or the hypervisor takes about as long again to drain.
