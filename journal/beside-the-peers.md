# The main job with no disk, beside the peers and 0.5.0

**Problem.** The manual compared this release's times with peers that had run beside 0.4.0, on another day.

These are three rounds of [the manual's command](../docs/performance.md#the-main-job-with-no-disk) at 67db2728, with seeds 61000 to 61002, on 32 vCPUs that ran nothing else. Release 0.5.0 ran first in each round, and the
others always in one order. The hypervisor kept cores waiting for 9.5, 0.8 and 0.5 s in 0.5.0's parts, which included [the nights in turn](lingering.md#the-nights-median), and for 4.9, 1.7 and 0.25 s in the others. So the first round's p99 is the hypervisor's.
Every run passed its checks. Later commits changed the classifier's index and compiled lookups, and were not timed in this way.

With every processor in a section:

| Load | Tracker | p50 | p99 | Late, p99 | Cores | M reads/s | Against none |
|---|---|---|---|---|---|---|---|
| Day | gracetree | 83; 82; 82 | 180; 164; 193 | 27; 17; 18 | 1.58; 1.54; 1.47 | 56.5; 60.5; 60.8 | 90.9; 91.5; 91.4 |
| | Release 0.5.0 | 83; 83; 82 | 680; 231; 158 | 28; 25; 18 | 1.46; 1.39; 1.49 | 55.2; 56.6; 62.9 | |
| | DPDK | 97; 90; 85 | 229; 164; 160 | 39; 37; 30 | 1.08; 1.15; 0.89 | 55.2; 61.8; 62.2 | 90.9; 91.6; 91.4 |
| | Floor | 88; 80; 79 | 213; 172; 156 | 26; 20; 26 | 0.15; 0.11; 0.10 | 56.7; 63.0; 63.8 | |
| Night | gracetree | 13.2; 12.5; 12.7 | 61; 75; 74 | 28; 17; 20 | 1.87; 1.77; 1.69 | 57.4; 62.9; 60.7 | 90.6; 91.5; 91.7 |
| | Release 0.5.0 | 14.3; 12.9; 13.1 | 647; 74; 63 | 32; 10; 15 | 2.04; 1.71; 1.79 | 55.3; 61.6; 63.1 | |
| | DPDK | 24.6; 23.0; 21.0 | 82; 87; 69 | 18; 27; 16 | 0.82; 0.80; 0.69 | 60.1; 65.1; 67.4 | 94.8; 95.1; 96.1 |
| | Floor | 14.8; 12.9; 12.7 | 95; 74; 42 | 19; 20; 26 | 0.11; 0.09; 0.08 | 60.3; 64.5; 67.0 | |
| Day, with 250,000 expedited requests a second | gracetree | 85; 80; 80 | 174; 195; 156 | 24; 16; 21 | 1.93; 1.87; 1.74 | 54.5; 61.4; 61.1 | |
| | Release 0.5.0 | 84; 77; 82 | 901; 150; 154 | 18; 8; 18 | 1.74; 1.66; 1.76 | 54.4; 63.9; 59.5 | |

With threads that take turns:

| Load | Tracker | p50 | p99 | Late, p99 | Cores | Held | M reads/s | Against none |
|---|---|---|---|---|---|---|---|---|
| Day | gracetree | 6.7; 6.1; 6.7 | 680; 46; 46 | 23; 20; 27 | 0.46; 0.43; 0.40 | 2,910; 2,930; 2,920 | 385; 382; 467 | 96.0; 95.9; 96.3 |
| | Release 0.5.0 | 7.4; 7.9; 7.2 | 1,230; 71; 79 | 39; 16; 17 | 0.50; 0.47; 0.41 | 2,940; 2,920; 2,930 | 355; 425; 401 | |
| | DPDK | 15.2; 12.9; 14.5 | 328; 74; 53 | 25; 13; 18 | 0.56; 0.46; 0.50 | 4,070; 4,060; 4,060 | 372; 377; 431 | 90.4; 90.7; 91.2 |
| | Concurrency Kit | 27; 30; 32 | 89; 130; 96 | 22; 25; 23 | 1.16; 1.25; 1.28 | 4,060; 4,060; 4,070 | 386; 353; 421 | |
| | liburcu QSBR | 418; 348; 373 | 2,820; 1,180; 573 | 29; 21; 20 | 0.82; 0.84; 0.85 | 4,060; 4,070; 4,060 | 369; 354; 400 | |
| Night | gracetree | 6.8; 6.2; 6.7 | 991; 111; 80 | 29; 39; 26 | 0.48; 0.47; 0.42 | 392; 392; 393 | 379; 385; 473 | 96.5; 96.5; 96.8 |
| | Release 0.5.0 | 7.7; 7.9; 6.0 | 2,200; 103; 112 | 39; 14; 12 | 0.52; 0.50; 0.42 | 393; 392; 393 | 374; 427; 389 | |
| | DPDK | 14.7; 13.1; 14.6 | 385; 79; 53 | 19; 12; 20 | 0.56; 0.47; 0.50 | 383; 383; 383 | 385; 391; 429 | 92.2; 92.4; 93.3 |
| | Concurrency Kit | 28; 32; 32 | 139; 154; 100 | 23; 33; 24 | 1.20; 1.27; 1.28 | 383; 383; 383 | 397; 357; 436 | |
| | liburcu QSBR | 377; 356; 328 | 2,520; 958; 524 | 35; 19; 24 | 0.82; 0.85; 0.85 | 383; 383; 383 | 376; 359; 400 | |

With turns, p50 is under half of DPDK's by day and by night. p99 is lower than DPDK's by day, and higher at night.

**Reads with turns are 0.8 of a point below [0.4.0's](earlier-figures.md#release-040-beside-the-peers),** where DPDK's moved by 0.1 to 0.4, so the night no longer meets 97%. Release 0.5.0 had no paired run, and the cause is not known.
One guess was the two calls of `getrusage` that a turn now makes. In a profile of 292 readers on two cores they had 0.02% of the time.
