# The durable job after the second round of tuning

Both sets ran on a fresh virtual machine with 32 cores, of which six served, under 4,096 readers. No answer was wrong. Pairs are p50 / p99 in ms until in force.
*Waited* is the sum of the seconds for which the hypervisor kept a run's cores waiting.

## Against release 0.5.0

A table of 12 GB. 0.5.0, cec97b1 and the floor took turns three times. The phases ran in the order of the rows.

| | 0.5.0 | cec97b1 | Floor |
|---|---|---|---|
| Waited | 39, 9.4, 2.2 | 7.7, 13, 11, with the floor | |
| 50,000 a second, 3 s | 6.2 / 18.6, 5.5 / 10.4, 5.6 / 12.7 | 1.33 / 4.4, 1.41 / 4.6, 1.38 / 9.1 | 0.51 / 5.6, 0.52 / 3.1, 0.44 / 0.95 |
| Its reads, per cent of the second before it | 99.4, 96.1, 94.0 | 98.3, 95.4, 97.8 | 93.3, 100.9, 99.3 |
| 200 a second, 3 s | 3.8 / 10.9, 3.3 / 7.9, 3.2 / 8.0 | 1.18 / 3.5, 1.30 / 4.8, 1.28 / 3.4 | 0.76 / 6.5, 0.67 / 1.3, 0.62 / 1.4 |
| Thousands a second taken, of 1,500 for 5 s | 685, 683, 730 | 1,033, 985, 1,255 | |
| Its p99, with the writer's own lag | 958, 2,709, 2,552 | 1,548, 1,710, 222 | |
| 50,000 a second in a reload and for 8 s more | 17 / 246, 11 / 110, 10 / 90 | 1.5 / 7.7, 1.7 / 8.7, 1.8 / 8.9 | |
| Its longest wait | 382, 288, 158 | 23, 23, 31 | |
| Seconds of that reload | 50, 27, 25 | 34, 33, 36 | |

The reload's aims of 10 and 50 ms are met in all three runs, now that a replaced file is freed in steps. Reading its text takes about 1.5 times as long as in 0.5.0.

At 50,000 a second the median is 2.6 to 3.1 times the floor's. [Four hops](waiting-for-a-core.md#on-cores-of-their-own) stop it. The p99 is 0.8, 1.5 and 9.5 times the floor's, whose own p99 varies sixfold, so three runs of 3 s do not settle that aim.

## Did the short slices cost anything?

[Their first runs](waiting-for-a-core.md#results) could not rule out a loss on cores of their own. So a3eb422 and ab9f238 took turns seven times, with 4 million rules. Each pair is the median of three phases of 2 s at 50,000 a second.

| | a3eb422 | ab9f238 |
|---|---|---|
| Waited | 1.5, 2.8, 1.9, 1.9, 0.8, 0.8, 1.6 | 2.1, 3.2, 4.3, 1.0, 0.9, 0.1, 1.6 |
| p50 | 1.36, 1.94, 1.41, 1.47, 1.28, 1.25, 1.44 | 1.30, 1.62, 1.76, 1.25, 1.25, 1.23, 1.36 |
| p99 | 4.9, 7.0, 6.0, 6.3, 4.6, 3.6, 6.0 | 4.9, 6.5, 10.9, 4.1, 4.4, 3.1, 5.4 |
| M reads/s | 445, 444, 463, 438, 453, 439, 454 | 439, 424, 434, 452, 438, 498, 436 |
| A writer that waits, a second | 990, 917, 1,141, 1,052, 1,212, 1,180, 1,041 | 1,059, 928, 869, 1,145, 1,205, 1,159, 1,042 |
| Bare flushes, a second | 3,570, 3,679, 4,105, 3,292, 3,977, 4,218, 3,601 | 3,732, 3,405, 3,116, 3,325, 4,060, 4,028, 4,016 |

Times follow the hypervisor's waits, and show neither a loss nor a gain. So the fall of the steady figure from [2.2 / 9.3](measurements-after-the-redesign.md#the-durable-job) is a quieter machine, not this tuning.
Reads were lower in five pairs of seven, by 1 to 6%, which is within the spread of the runs.

The manual's pulses are from [the applier's runs](highest-durable-rate.md), and its four hosts and the agents' cores from [the path's](waiting-for-a-core.md#results).
