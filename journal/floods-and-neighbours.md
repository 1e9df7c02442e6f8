# Winning back the floods' rates, and what still delays other tables

This follows [fair-queues.md](fair-queues.md).

## The problem

With one coordinator, floods were a tenth to a quarter slower than in 0.7.0, and a flood beside a light writer lost a third. Other tables' p99 was over twice its calm value beside insertions, a load and one large change.
In the simulator, a starved root made verdicts late for one seed in eight.

## Where a flood's time went

A profile of each version on four busy cores gave the time for each change. A flood of one client is bound by that client or the host's event loop, and a flood of two by the host's applier.

| Thread | What is new since 0.7.0 | ns a change | Remedy |
|---|---|---|---|
| The host's loop | The credit was stretched for distance, with a division, twice for each record | 20 | It is stretched only for a distant host |
| The applier | It also ran the loop between batches | 75 | A replica that is busy most of the time leaves the loop to the other thread |
| The applier | An edit grew to 88 bytes, which the compiler clears with `rep stos` | 10 | A blank edit is copied. That gave back about half |
| The applier | The pages of [conditional edits](conditional-edits.md) | 26 | None was found |
| The client | Checks for placed tables and conditions, spread over many functions | 50 | The next places in a bundle are prefetched. That saved about 7 |

Switches then took turns on 32 quiet cores, before any remedy. Cells are the median of three, in millions of changes a second.

| Variant | One client | Two | One beside a light writer | That writer's p99, ms |
|---|---|---|---|---|
| Release 0.7.0 | 2.76 | 3.54 | 2.68 | 8.2 |
| No change | 2.38 | 3.00 | 1.91 | 5.2 |
| No pages of conditional edits | 2.32 | 3.15 | 1.87 | 5.2 |
| The applier never runs the loop | 2.36 | 2.78 | 2.03 | 4.5 |
| It gives up the loop after two jobs of 0.25 ms, in place of 1.5 | 2.23 | 2.88 | 1.72 | 5.0 |
| The queue is always 30 ms | 2.50 | 2.84 | 2.52 | 9.1 |

So the clients' windows cost two equal floods nothing. The remedies in the first table were timed only together.

The pages wait for memory. Comparing a line's eight cells at once halved their time in a small program, and changed nothing in the agent. Nor did prefetching each cell as its edit arrives. Neither was kept.

## The result

`bench/writers/run BUILD floods floods-3 neighbours` ran in turn with 0.7.0 on 32 quiet cores, with phases of 1.5 s. The build was 7b66575f before it was rebased, with the switches of `experiments/flow_variants/horizons.patch`, all off.
The hypervisor kept the cores waiting for at most 1.5 s a run.

| Floods, in millions a second | gracetree | Release 0.7.0 |
|---|---|---|
| One coordinator, one client | 2.98, 3.00, 2.42 | 2.65, 2.78, 2.56 |
| Two clients | 3.25, 3.03, 2.97 | 3.57, 3.96, 3.62 |
| One beside a light writer | 2.67, 2.63, 1.97 | 2.66, 2.99, 2.59 |
| That writer's p99, ms | 4.4, 4.8, 4.8 | 8.2, 7.5, 8.1 |
| Three coordinators, one client | 1.23, 1.19, 1.13 | 1.20, 1.21, 1.12 |
| Two clients | 1.56, 1.52, 1.42 | 1.57, 1.67, 1.41 |
| One beside a light writer | 0.87, 0.90, 0.72 | 1.26, 1.36, 1.17 |
| That writer's p99, ms | 15, 13, 15 | 29, 25, 27 |

**Two clients with one coordinator are still 16% slower.** The pages are 5 to 7% of that, and wider edits and records about 3%. [A later profile](slowdowns-since-0-7.md#two-floods) has the rest.

| Another table's p99 until in force, ms | gracetree | Release 0.7.0 |
|---|---|---|
| Calm | 5.9, 5.8, 6.3 | 6.5, 6.6, 7.3 |
| Beside 50,000 replacements | 8.8, 10, 9.3 | 21, 20, 24 |
| Beside 50,000 insertions, and then erasures | 18, 25, 16 | 63, 50, 77 |
| Beside a load of a million rules | 15, 15, 23 | 20, 27, 29 |
| Beside one change of 50,000 edits | 63, 71, 67 | 60, 59, 69 |

## Insertions

Replacements leave the applier idle for part of each commit, and insertions do not. While it is never idle, a batch holds a commit's time of applying, and waits for the batch before it.
With commits of 3 ms, that adds 3 ms and the queue's 2 ms to a calm p99 of 6, before the larger batches slow the commits. So twice the calm p99 needs an applier that rests.
These variants shortened a backlog's horizon beside a light writer, in the same runs.

| Horizon | p99 beside insertions, ms | The burst takes, ms | A flood beside a light writer: one coordinator | Three |
|---|---|---|---|---|
| **Two commits and 2 ms: kept** | 18, 25, 16 | 232 | 2.67, 2.63, 1.97 | 0.87, 0.90, 0.72 |
| One and a half, and 3 ms | 13, 14, 19 | 244 | 3.00, 3.05, 2.14 | 0.93, 0.86, 0.66 |
| One, and 3.5 ms | 13, 21, 14 | 270 | 2.67, 3.00, 2.96 | 0.79, 0.64, 0.60 |

No run met the aim. The second row looks best, but its ranges overlap the first's, and it has not been tried with a slow store. It is the next thing to try.
In a model of one store and one replica, pacing the window over its horizon gave no better p99 for the same rate.

## A load

A load took 0.3 s, and the slowest changes came 40 to 160 ms into it, long before its switch. By then the members are fetching and building the file, and here all seven shared one machine.
With every folder in memory, p99 was 11, 14 and 16 ms against a calm 4.3, so the disk is not the cause. Around the switch, changes took at most 11 ms in the traced rounds, so shortening the root's hold would gain little.
[A later trace](slowdowns-since-0-7.md#other-tables-beside-a-load) found that the builders and the changes contend for cores.

## One large change

A position is in force only when all before it are. So other tables wait for whatever a replica does at the large change's place in the log, and twice the calm p99 allows about 15 ms for that.
These are a host's times for 50,000 edits, as the median of three runs.

| Step | ms | Could it come earlier or later? |
|---|---|---|
| Judging | 13 | Earlier, if the table does not change meanwhile |
| Linking the new versions, which no lookup sees yet | 27 | The same |
| Unlinking the old ones | 11 | Later, but then old versions would be retired after their position is in force |
| The pages of conditional edits | 1.6 | No |

The profile is flat: no function of these steps has a tenth of their time. None of these designs was built.

| Design | Why not |
|---|---|
| A position for each table | It changes what is in force, and what decides a free |
| Send the edits ahead as a hint, and prepare beside the applier | Unlinking, the pages, decoding and the larger commit would still take about the 15 ms. The edits travel twice. Any other change of that table spoils the preparation, and the root cannot hold such changes back, since it does not read records |
| Log the change in parts, and then commit it | The same is left at the commit. Half-sent changes also enter checkpoints, backups and the history |
| Build a copy of the table with the edits, and switch to it as for a load | Its time and memory follow the table, and not the change |

Edits that need not take effect together can be sent as smaller changes, which the client's window then paces.

## One rule for a host's clients

A host served its clients in a round, made a second pass for light ones, and timed how long a large record had yielded. Now the client with the least demand goes next, which covers all three. No test was changed.
Two other rules were to go too, and stayed because tests show that they are needed. A light client passes the credit, or else it is refused with a burst while the root is away. A flood with late answers is not served, or else its verdicts wait behind a stuck replica.

## A credit that one batch could raise

The credit was the best served writer's recent work. A starved root reads each writer's records in lumps, so one writer often filled a batch. All eight then got that much, and the root's queue grew to 0.9 s.
Cells count the seeds of `StarvedCoordinatorsSetTheRate`, in three sites, that had a verdict after more than 1 s.

| Credit | Late seeds | Why not |
|---|---|---|
| The best writer's recent work | 6 of 48, and at worst 1.6 s | |
| The lesser of that and its longer mean | 0 of 24 | A slow store lost up to half of its rate |
| The best writer's lasting share of all recent work | 0 of 48 | With commits of 0.1 s, a load took over 3 s to be carried for 8 seeds of 12, against 5 |
| That, times 1.25 | 2 of 48 | |
| **That, times up to 1.4 where commits are slow: chosen** | 0 of 48, and at worst 0.95 s | It carries 2% less behind a starved root. The slow store took over 3 s for 4 seeds of 12 |

Two rules for the root were tried and dropped. Counting runs that have waited long as a backlog gained little more. Holding back a batch that the pacer leaves nearly empty carried 3 to 5% more with commits of 0.15 s, and made no verdict earlier.
