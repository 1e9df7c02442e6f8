# A record of 8 MiB

**Problem.** The audit's `cluster-torrent` got `kBusy` from a healthy cluster, and other runs missed deadlines. [The bug's page](bugs/healthy-cluster-refuses-a-torrent.md) has the records and every run.
One such record took 200 to 300 ms on an idle cluster, and a second of CPU among its nine processes.

## Roofline

| 8 MiB on one core; median of 21 | ms |
|---|---|
| Copy, and checksum | 0.25, 0.64 |
| Copy into fresh small pages; populated first; huge | 6.2, 5.3, 1.8 |
| AES-GCM, at each end of a link | 2.6 |
| Through a Unix socket, both ends | 3.3 |
| Write and flush | 7.9 |

A verdict needs the client's socket, a link to the root, a flush on two disks, one small commit and a link back: about 23 ms. With three hosts the record crosses eight links under TLS, for about 75 ms of CPU.

## Steps

Three coordinators and three hosts with empty replicas, on six cores of a busy machine, with a record every 0.5 s. Each row is one run of 12 records, and includes the rows above.
CPU is in ms for each record, and includes half a second of idling and trimming.

| | p50, ms | etcd | Archives | Rest of the coordinators | Hosts |
|---|---|---|---|---|---|
| a752c022 | 295 | 528 | 222 | 235 | 153 |
| Runs share the frame that brought them | 197 | 484 | 171 | 159 | 96 |
| Archives take batches from memory | 209 | 435 | 120 | 171 | 103 |
| **The batch is a file, and etcd commits a reference** | 131 | 161 | 17 | 138 | 95 |
| Huge pages, and a client's frame is kept | 100 | 133 | 13 | 130 | 76 |

In turn, three times, p50 was 228, 204 and 298 ms before, and 82, 96 and 119 after. The slowest record took 361 and 182 ms. CPU was 913 to 1,091 ms before, and 327 to 403 after.

That is still four times the roofline. Each member takes in the whole record before it passes any on, the root's one thread encrypts it for four children, and five copies remain between the client and the commit.

## Why files

| Option | Verdict |
|---|---|
| Pipeline the 17 pieces | Not built. etcd would still spend 300 ms of CPU, and CPU is what crowded cores lack |
| Send the record ahead, and let small batches pass it | Not built. A batch would no longer be the same bytes in the store and on every link |
| **Two archives flush the batch, and then etcd commits its number and hash** | Chosen. etcd already [deletes a batch that two archives have](log-archive.md), so this only reaches that state sooner |

- The root and one standby flush the file and its folder first. If no standby does within 2 s, the batch goes through etcd in pieces, so a slow link still works.
- A file is named by its hash, so one that was never committed is harmless. A trim removes it.
- A coordinator is ready only once it has copied up to the head that it first saw, files included. Before, it was enough that etcd had its next batch.
- An archive lists its files. A missing one [is copied again](bugs/vanished-large-file-goes-unnoticed.md), and one that is damaged when read gets the whole archive copied again. A batch that no disk has is never skipped.
- At first only a filled archive took a file. None is filled just after a cold restart, when a large record is most likely to be waiting.
- At first a missing file was asked of one peer at a time, which could be the paused root.

The last two came from a second reading, and have no test of their own. The simulator models the deposit and the commit, but not the files. Distant coordinators were not timed: each deposit opens a connection.

**Test.** `Deposits.*`, `ArchivedFiles.*`, `ProtocolLargeBatch.*` and the case `large-change-outlives-a-kill-at-each-step`.

## Flow control

A trace of the root, on three cores with six spinning programs, showed it idle for 350 ms after a large commit of 100 ms. The record had overrun its window. Meanwhile batches shrank to 256 KiB and the credit to 42 KiB.
Now one unapplied large batch lies outside the window, and neither the window nor the batches shrink meanwhile. In 16 s of that crowding, a first version had 709 refusals, against 1,734 and 4,117.

[Wider windows](../experiments/wider_windows) were also tried. With a window that falls slowly, and full credit whenever the root ran dry, the median verdict was 0.21 and 0.24 s, against 0.40 and 0.59.
But in the simulator, just over capacity, verdicts then took over 1.09 s with three seeds of four, against 0.72 at worst. Milder variants gained nothing above the noise. None was kept.

A coordinator's replica ran at nice 10, yet every trim waits for it. Under the same crowding a log of 24 MiB filled in two runs of three, and in none of three at the usual priority. Over twelve later runs it filled once.
So a coordinator that starts with a `log_limit` under 128 MiB keeps its priority.

## A change of 100,000 edits

Its time is not in the log. `rules apply --wait` of that many replacements, on a million rules, took medians of 162, 149 and 184 ms before, and 131, 140 and 165 after. The second version also has a quicker judge.
Insertions took 123 to 406 ms. The command takes about 50 ms of CPU, and the host's replica about 100, against [its roofline of 60](large-changes.md). Parsing, committing and applying do not overlap.

## Slow flushes

Each of etcd's flushes was delayed, under 200 records a second for 6 s. One run each:

| Delay | etcd's election timeout | Refused, of 1,200 | Roots that stepped down |
|---|---|---|---|
| 0.25 s | 0.4 s, as shipped | 396 | 1 |
| 0.25 s | 2 s | 0 | 0 |
| 0.5 s | 0.4 s | 937 | 4 |
| 0.5 s | 2 s | 708 | 3 |

"Refused" includes timeouts. A longer election timeout cures the milder fault, but the death of etcd's leader would then stop frees for over the promised 2 s. It was not changed.
