# The durable job before release 0.6.0

0.5.0, 653b7cd and the floor took turns three times on a fresh virtual machine with 32 cores. No answer was wrong, and no change failed. Pairs are p50 / p99 in ms until in force.
*Waited* is the sum of the seconds for which the hypervisor kept a run's cores waiting. These runs were quieter than [the last](durable-job-after-tuning.md), so compare within the table only.

| 12 GB, 4,096 readers and six serving cores | 0.5.0 | 653b7cd | Floor |
|---|---|---|---|
| Waited | 2.6, 0.2, 0.4 | 0.8, 0.4, 1.4, with the floor | |
| 50,000 a second, 6 s | 5.72 / 12.5, 5.50 / 10.6, 5.18 / 10.2 | 1.25 / 3.54, 1.16 / 2.90, 1.30 / 5.39 | 0.53 / 1.56, 0.49 / 1.38, 0.51 / 3.27 |
| M reads/s before, during and after that | 528, 524, 525; 581, 572, 555; 568, 548, 560 | 507, 517, 539; 558, 555, 563; 566, 524, 496 | 578, 558, 563; 616, 569, 572; 590, 548, 566 |
| 200 a second, 5 s | 3.69 / 8.5, 3.27 / 8.0, 3.47 / 8.2 | 1.25 / 2.84, 1.13 / 3.54, 1.28 / 3.02 | 0.66 / 1.18, 0.66 / 2.37, 0.62 / 1.28 |
| Shared memory, MiB | 24,580 | 14,289 | |

At 50,000 a second, p50 is 2.4, 2.4 and 2.5 times the floor's, and p99 2.3, 2.1 and 1.6 times. At 200 a second they are 1.9, 1.7 and 2.1, and 2.4, 1.5 and 2.4.
[The hops](waiting-for-a-core.md#on-cores-of-their-own) hold the rest, and [one process](one-process-or-two.md) did not remove it. Under changes, reads were 1 to 4% below 0.5.0's in each pair.

| A million rules | 0.5.0 | 653b7cd |
|---|---|---|
| `up --hosts 4` on 24 cores, with 8 readers on one host, 50,000 a second for 4 s | 7.88 / 13.0, 7.13 / 11.3, 7.88 / 13.0 | 4.41 / 8.2, 4.50 / 8.4, 4.59 / 8.2 |
| A writer that waits, a second, with no readers | | 1,808, 1,950, 2,036 |
| Bare flushes, a second | | 5,326, 5,776, 5,952 |
| Coordinator + host at 50,000 a second with 26 readers, % of a core | | 46 + 34, 46 + 36, 46 + 35 |
