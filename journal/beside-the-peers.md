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

## The final code

f3bf22cd ran three rounds on another machine of 32 vCPUs, with seeds 62001, 62003 and 62005. Every round had one order, with gracetree's wide run first. The hypervisor kept cores waiting for 5.8, 5.6 and 1.8 s.
It took 0.76% of gracetree's second wide run, the most of any run. Every run passed its checks.

| Load | Tracker | p50 | p99 | Late, p99 | Cores | M reads/s | Against none |
|---|---|---|---|---|---|---|---|
| Day | gracetree | 94; 97; 88 | 406; 2,080; 172 | 24; 32; 24 | 1.39; 1.36; 1.45 | 53.2; 50.0; 54.0 | 91.2; 91.7; 91.1 |
| | Release 0.5.0 | 90; 83; 78 | 195; 219; 152 | 37; 21; 14 | 1.36; 1.45; 1.54 | 55.6; 59.3; 64.5 | |
| | DPDK | 106; 91; 94 | 291; 168; 168 | 37; 37; 36 | 1.02; 1.03; 1.05 | 50.8; 59.1; 57.5 | 91.8; 90.7; 91.3 |
| | Floor | 96; 85; 86 | 209; 150; 166 | 25; 15; 20 | 0.13; 0.15; 0.14 | 52.5; 63.8; 61.9 | |
| Night | gracetree | 14.2; 15.4; 13.1 | 193; 1,540; 52 | 26; 147; 27 | 1.71; 1.94; 1.84 | 54.8; 49.1; 57.8 | 90.8; 91.2; 91.4 |
| | Release 0.5.0 | 14.2; 13.4; 12.4 | 68; 85; 78 | 25; 22; 10 | 1.72; 1.83; 1.60 | 58.6; 59.7; 69.3 | |
| | DPDK | 25.3; 21.2; 22.3 | 258; 70; 83 | 24; 23; 28 | 0.84; 0.72; 0.74 | 53.5; 64.6; 61.9 | 95.2; 95.9; 95.4 |
| | Floor | 15.5; 13.7; 14.5 | 89; 68; 76 | 26; 11; 18 | 0.11; 0.10; 0.11 | 55.1; 65.6; 59.6 | |
| Day, with 250,000 expedited requests a second | gracetree | 88; 90; 83 | 223; 344; 170 | 25; 31; 22 | 1.69; 1.70; 1.83 | 55.8; 51.1; 55.6 | |

With threads that take turns:

| Load | Tracker | p50 | p99 | Late, p99 | Cores | Held | M reads/s | Against none |
|---|---|---|---|---|---|---|---|---|
| Day | gracetree | 6.7; 6.1; 6.4 | 117; 33; 178 | 20; 12; 22 | 0.42; 0.36; 0.40 | 2,910; 2,910; 2,920 | 348; 467; 396 | 89.4; 89.1; 88.7 |
| | Release 0.5.0 | 6.9; 7.7; 7.0 | 565; 33; 737 | 34; 18; 28 | 0.48; 0.39; 0.44 | 2,930; 2,930; 2,920 | 343; 495; 375 | 96.2; 96.5; 96.1 |
| | DPDK | 15.2; 13.1; 13.4 | 1,640; 54; 75 | 94; 23; 27 | 0.56; 0.49; 0.49 | 4,060; 4,060; 4,060 | 313; 452; 372 | 89.9; 90.6; 90.3 |
| | Concurrency Kit | 28.4; 27.1; 24.8 | 1,540; 97; 95 | 24; 23; 18 | 1.19; 1.19; 1.12 | 4,060; 4,060; 4,060 | 321; 411; 357 | |
| | liburcu QSBR | 393; 299; 279 | 606; 532; 520 | 16; 13; 10 | 0.87; 0.82; 0.81 | 4,060; 4,070; 4,070 | 400; 415; 438 | |
| Night | gracetree | 6.8; 6.7; 6.4 | 150; 81; 116 | 20; 16; 22 | 0.45; 0.41; 0.42 | 392; 394; 393 | 354; 458; 387 | 91.2; 90.6; 91.0 |
| | Release 0.5.0 | 7.2; 6.5; 7.2 | 623; 76; 129 | 29; 11; 24 | 0.48; 0.38; 0.46 | 393; 394; 392 | 351; 473; 383 | 96.6; 97.1; 97.0 |
| | DPDK | 15.4; 12.7; 14.1 | 410; 45; 74 | 29; 20; 26 | 0.55; 0.48; 0.50 | 383; 383; 383 | 349; 444; 388 | 92.7; 92.6; 92.5 |

Two results are worse than before, and neither cause is established:

- **With turns, the share of none fell from 96% to 89 and 91,** though the plain runs read as fast as 0.5.0's. The suspect is ea8566a3, which shortens turns on a contended core. In a paired run the readers
  spend half the time reading while idle, which may look like another program.
- **In `wide.toml`, reads were 0.82 to 0.96 of 0.5.0's,** and by day a free takes as long as a sweep of reads. The share of none did not move, so the tracker costs what it did. [Single lookups are slower](sweep-before-0-6.md#the-third-run)
  than 0.5.0's. But DPDK and the floor share the new lookups, and had 0.89 to 1.0 and 0.94 to 1.08 by day, so going first may have cost something too.
