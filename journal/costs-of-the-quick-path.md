# What the quick path costs

## The problem

The agents took 0.81 cores where 0.5.0's took 0.55, and a reload 31 s against 27. Neither pair had run in turn, so the causes were only guesses. Several aims for the durable job were also still missed.

## Method

0.5.0 and a752c02 took turns three times, with 12 GB, 4,096 readers and six serving cores of 32. The later one had [a switch for each variant](../experiments/path_variants/gaps_spins_and_cores.patch),
which the driver turned every 0.1 to 1 s, so that a slow moment fell on all variants alike. The hypervisor kept cores waiting for 7.7, 2.8 and 13 s in its runs of 147 s. No answer was wrong.
Each cell has the three runs, and times are in ms until in force.

## The agents' CPU time

**The cause is the number of commits.** A client of 0.5.0 sent every 4 ms, and one of today sends every 0.4 ms at most. Each message is flushed, and wakes both agents.

| 50,000 a second | Agents, % of a core | p50 | p99 |
|---|---|---|---|
| 0.5.0 | 54, 56, 55 | 5.5, 5.5, 5.5 | 10.9, 10.2, 11.5 |
| A client's gap of 4 ms, as in 0.5.0 | 33, 33, 33 | 3.6, 3.6, 3.6 | 6.1, 6.3, 6.9 |
| 1 ms | 62, 61, 60 | 1.53, 1.56, 1.53 | 3.0, 5.0, 3.5 |
| 0.6 ms | 74, 74, 75 | 1.33, 1.25, 1.30 | 3.0, 2.5, 4.0 |
| **Up to 0.4 ms: kept** | 98, 94, 95 | 1.13, 1.11, 1.16 | 2.7, 2.3, 3.4 |

At 0.5.0's pace the agents take 40% less than they did. Each further commit costs them about 0.3 to 0.4 ms. In a profile on other cores, about half of their time is the kernel's, most of that in switching, waking and ringing the disk.
TLS is 8%, and no function of the product's has over 2%. The short gap stays, since the main job is judged by its latency.

## What is left of the median

| 50,000 a second | Agents, % of a core | p50 | p99 |
|---|---|---|---|
| As it is | 98, 94, 95 | 1.13, 1.11, 1.16 | 2.7, 2.3, 3.4 |
| The host spins for 0.6 ms before it sleeps | 148, 145, 148 | 1.05, 1.11, 1.09 | 3.6, 3.7, 3.9 |
| The coordinator does | 106, 104, 107 | 1.09, 1.02, 1.13 | 2.8, 2.5, 4.6 |
| The client's thread does | 98, 96, 95 | 1.11, 1.05, 1.13 | 3.0, 2.4, 3.5 |
| All three do | 156, 159, 155 | 0.91, 0.87, 0.97 | 3.5, 2.5, 3.4 |
| Each of the three is pinned to a core of its own | 96, 94, 96 | 1.13, 1.07, 1.13 | 4.2, 2.7, 5.2 |
| The client's thread is pinned to the host's core | 82, 81, 82 | 1.09, 1.09, 1.13 | 2.6, 3.0, 4.2 |
| All three are pinned to one core | 71, 68, 71 | 1.16, 1.16, 1.25 | 2.4, 2.5, 2.9 |
| The host writes its cache in steps of 32 KiB | 87, 84, 88 | 1.18, 1.11, 1.18 | 3.5, 2.3, 4.8 |
| It writes no cache | 88, 86, 87 | 1.18, 1.16, 1.23 | 5.8, 2.6, 4.6 |

**None was kept.** Only spinning in all three reaches twice the floor of earlier runs, which is 1.02 ms. It takes 0.6 more cores in the agents and a whole one in each client, and does nothing for p99.
One core for all saves a quarter of the CPU time, but the highest rate needs four, and a library cannot know that the core it picks is free.
The guess that the cache's writes make the tail was wrong. Why the last two rows take less CPU time is not known. They followed other variants, which may have left the threads on fewer cores.

## A writer that waits

| p50 of a receipt, beside the readers | ms |
|---|---|
| As it is | 0.87, 0.78, 0.81 |
| The caller spins, which is about what reading its own receipt would save | 0.74, 0.65, 0.70 |
| So does the client's thread | 0.73, 0.61, 0.66 |
| And the host | 0.66, 0.54, 0.57 |
| And the coordinator | 0.54, 0.45, 0.49 |
| No spinning, with the three threads on one core | 0.70, 0.69, 0.69 |

Half of bare flushes needs a third off the time. **Only four spinning threads give that,** and they take three and a half cores for 2,000 changes a second.

[A caller that watches the agent's socket](../experiments/path_variants/caller_watches_socket.patch) was then built. It wakes beside the client's thread and not after it, and spins only until that thread has read the message.
On four busy cores, in turns of 50 ms, 0.53, 0.54, 0.55 and 0.54 ms became 0.52, 0.54, 0.54 and 0.53, where a spinning caller had 0.47 to 0.52. That is not worth a descriptor for each call.

## A reload

**The cause is the cores that [bulk work leaves alone](bulk-work-yields.md).** Two of the six idle for half of a reload.

| | Seconds | Idle core-seconds | p50 | p99 | Longest |
|---|---|---|---|---|---|
| 0.5.0, on every core | 28.5, 26.3, 26.6 | 18, 19, 20 | 12, 12, 12 | 209, 140, 132 | 319, 190, 197 |
| Two cores left alone | 27.4, 27.7, 28.0 | 22, 27, 23 | 1.8, 1.6, 1.8 | 9.1, 7.7, 9.4 | 21, 17, 31 |
| **Three: kept** | 31.2, 31.3, 31.7 | 45, 44, 45 | 1.4, 1.3, 1.5 | 7.0, 5.8, 7.9 | 25, 13, 15 |

For half of each of the new reloads, files were written in steps of 64 KiB and cut in steps of 1 MiB. That did not help: with three cores left, p99 was 7.7, 5.4 and 7.7, and the longest 19, 16 and 31.
The table's waits are of the other half. Two cores leave too little slack under the aim of 10 ms, so the work was cut instead. These were timed in turn on a busy machine.

| Change | By itself |
|---|---|
| Numbers of up to seven digits are read eight bytes at a time | Parsing a line: 230, 254 and 237 ns became 183, 201 and 205 |
| A match is encoded with one append | Encoding a rule: 71, 60 and 60 ns became 42, 50 and 55 |
| The client checks and counts the lines in one pass, where it made four | Not timed. The four were about 12 ns a rule, on one thread |
| Four pieces in flight for each core, and not two. Not kept | Reading 10 million lines: 1.80, 1.91 and 2.54 s became 1.80, 2.07 and 2.24 |
| The decoder's position stays in a register. Not kept | Decoding a rule: 21, 18 and 19 ns became 18, 17 and 17 |

## Pulses and the highest rate

| | Pulses: p99 | Thousands taken of 1,500 a second |
|---|---|---|
| 0.5.0 | | 765, 818, 974 |
| As it is | 8.6, 7.1, 9.0 | 1,372, 1,449, 1,329 |
| A gap of 0.4 ms even behind a backlog, for smaller batches whose blocks are reused sooner | | 1,313, 1,452, 1,356 |
| A gap of 1 ms | 7.1, 8.6, 7.7 | 1,270, 1,385, 1,299 |
| The host's loop on a thread of its own, for 14% more of a core | 6.9, 6.4, 7.0 | |

So on a quiet machine, pulses and reloads meet their aim of 10 ms. [The earlier misses](pulses.md#result) were in noisier runs. The applier is busy for 98 to 99% of the time at the highest rate.
[Other ways to fetch](../experiments/path_variants/prefetches.patch) took turns within runs of a replica alone, with Zipf keys and 9 or 18 million rules. Figures are median ns a replacement.

| Change | Without | With |
|---|---|---|
| **The slot and the rule are fetched again, three or four edits ahead: kept** | 332, 351, 290 | 324, 337, 281 |
| The rule is fetched only then | 305, 296, 294 | 367, 340, 350 |
| Rules and their states are fetched twice in a row, in case a fetch was dropped | 332, 351, 290 | 336, 347, 290 |
| They are loaded, and then fetched | 332, 351, 290 | 341, 359, 299 |
| A new block's later lines are fetched between edits | 222, 275, 275 | 224, 268, 274 |
| They are fetched as the block is retired | 222, 275, 275 | 226, 271, 276 |
| [A batch's equal conditions are decoded once](../experiments/path_variants/shared_conditions.patch); ns of decoding alone | 34, 30, 32 | 39, 27, 32 |

Decoding on another thread was not built. It is an eighth of the time, and the applier would then read three cache lines a record from another core.

## Three coordinators

Nothing was built. A reading of the wave found no timer between a commit and the writer's news of it, so [the earlier sum](waiting-for-a-core.md#three-coordinators) stands.

## Result

0.5.0 and a50f694, with no switch or trace, took turns three times on another such machine. The floor ran after each run of a50f694. No answer was wrong. Pairs are p50 / p99.

| | 0.5.0 | a50f694 |
|---|---|---|
| Seconds that the hypervisor kept cores waiting | 353, 2.0, 22 | 130, 21, 252 |
| 50,000 a second for 6 s | 5.5 / 11.3, 5.8 / 11.3, 5.8 / 11.1 | 1.36 / 6.6, 1.13 / 2.3, 20 / 74 |
| Its floor | | 0.48 / 1.9, 2.2 / 20, 16 / 55 |
| Its agents, % of a core | 59, 58, 61 | 87, 88, 57 |
| M reads/s before, during and after it | 568, 556, 532; 565, 542, 544; 592, 560, 552 | 574, 516, 528; 566, 558, 549; 565, 388, 380 |
| 200 a second for 5 s | 3.5 / 7.7, 3.6 / 8.7, 3.5 / 8.0 | 1.18 / 4.2, 1.02 / 3.0, 14 / 42 |
| Its floor | | 0.67 / 2.2, 1.8 / 16, 6.5 / 38 |
| Seconds of a reload | 48.9, 26.3, 25.8 | 38.3, 27.2, 39.8 |
| 50,000 a second in it and for 5 s more: p99; the longest | 1,640, 130, 165; 2,007, 190, 319. The first refused 25,151 | 96, 24, 51; 256, 52, 80 |
| Shared memory before it and at its peak, GB | 25.8; 51.5 | 14.98; 29.95 |
| Pulses for 5 s, from 7 s after the reload | 146 / 344, 21 / 192, 19 / 126 | 3.8 / 11.2, 3.1 / 10.6, 17 / 68 |
| Thousands taken of 1,500 a second, for 6 s and for 30 | 311, 818, 968 | 1,345, 1,298, 1,030 |
| Their p99 | 1,580, 113, 104 | 71, 64, 120 |
| A million rules: a writer that waits; bare flushes | 244, 247, 246; 3,448, 4,964, 4,063 | 1,754, 1,612, 1,318; 5,224, 4,798, 3,996 |
| Four hosts at 50,000 a second | 11.3 / 22, 8.0 / 14, 14.9 / 32 | 5.1 / 9.3, 5.5 / 10.6, 11.8 / 25 |

**These runs meet none of the aims for time,** and none of a50f694's was as quiet as the three above. The floor, which has no agent, slowed as much as the product did. So the hypervisor is the likely cause of the worse figures,
but the runs cannot rule out a loss since a752c02. The quietest reload took 27.2 s beside 0.5.0's 26.3, and is the only sign that the cuts worked at full size. The highest rate shows no gain.

## Again at 2a51286

0.5.0 and 2a51286 took turns three times, with the same driver and a shorter plan: 2 s of rest after the first load and 2 s of changes after the reload, where each was 5, the highest rate for 6 s, and no million-rule rows.
No answer was wrong, and changes were refused only at the highest rate. In the manual these replace [the runs at 653b7cd](durable-job-at-0-6.md) and most of those above.

| | 0.5.0 | 2a51286 |
|---|---|---|
| Seconds that the hypervisor kept cores waiting (`vcpu_wait_s`) | 111, 157, 4.2 | 226, 106, 0.72 |
| Seconds of the whole run | 115, 95, 79 | 125, 113, 104, with the floor |
| 50,000 a second for 6 s | 36 / 146, 7.28 / 26.7, 5.84 / 14.7 | 6.08 / 29.5, 1.28 / 7.73, 1.18 / 3.76 |
| Its floor | | 0.61 / 13, 10 / 35.3, 0.49 / 1.47 |
| Its agents, % of a core | 87, 59, 61 | 71, 88, 89 |
| M reads/s before, during and after it | 424, 422, 393; 546, 496, 419; 574, 524, 528 | 487, 474, 479; 546, 525, 544; 618, 564, 560 |
| 200 a second for 5 s | 18.6 / 52.7, 7.73 / 29.5, 3.99 / 16.5 | 8.2 / 30.1, 1.05 / 5.28, 0.985 / 2.42 |
| Its floor | | 0.84 / 15.2, 7.13 / 31.3, 0.585 / 1.33 |
| Seconds of a reload | 31.2, 40.9, 26.4 | 46.7, 30.3, 26.1 |
| 50,000 a second in it and for 2 s more | 13.8 / 214, 27.2 / 338, 11.1 / 120 | 18.3 / 68.3, 4.5 / 43.1, 1.23 / 4.69 |
| The longest of those | 306, 485, 277 | 104, 125, 17 |
| Shared memory before it and at its peak, GB | 25.8; 51.5 | 14.98; 29.95 |
| Pulses for 5 s, from 4 s after the reload | 25.8 / 148, 56.8 / 160, 14.9 / 116 | 25.6 / 69, 37.8 / 112, 3.38 / 10.1 |
| Thousands taken of 1,500 a second, for 6 s | 699, 470, 819 | 883, 672, 1,372 |
| Their times | 90 / 288, 209 / 833, 76 / 849 | 71 / 146, 98 / 272, 45 / 56 |

**Only the third pair was quiet,** so the medians of time come from disturbed runs. The quiet run met the aims for a reload and for 200 a second.
It missed those for 50,000 a second, at 2.4 and 2.6 times the floor, for pulses, by 0.1 ms, and for the highest rate. One run does not establish that an aim is met.
The floor's median p99 is above the product's, which is noise and no gain: the floor ran at another moment. The share of reads is the rate during the changes over the mean of those before and after.
