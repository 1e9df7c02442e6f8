# The sweep before 0.6.0

`bench/scripts/sweep OLD NEW --seed 52000 --draws 24` compared 0d15ae1d with release 0.5.0, four draws at a time, on 32 vCPUs that ran nothing else. The hypervisor kept cores waiting for 0.2, 22, 33, 43, 15 and 13 s in the six parts,
so only the first was quiet. The answers agreed in every draw of commands. Each figure is the new cost over the old, from medians of three rounds. The sweep marked the bold ones; in the others over 1.1, old and new rounds overlap.

| Seed | Rules | Edits, and writers | Load | Apply | Lookup | List |
|---|---|---|---|---|---|---|
| 52000 | A block list of 300,000 | Actions, 1 | 0.88 | 0.91 | 0.86 | 1.08 |
| 52002 | 1,000 ranges | Actions, 4 | 0.48 | 1.00 | **1.61** | 1.10 |
| 52004 | 300,000 prefixes | Inserts, 4 | **1.19** | 1.29 | 0.49 | 1.23 |
| 52006 | 30,000 ranges | Inserts, 1 | 0.63 | 0.91 | 0.96 | 1.03 |
| 52008 | 1,000 exact | Inserts, 1 | 0.78 | 0.95 | **1.20** | 1.22 |
| 52010 | 300,000 exact | Inserts, 4 | 1.11 | 1.25 | 1.34 | 1.06 |
| 52012 | 30,000 prefixes | Inserts, 4 | 0.74 | 1.27 | 0.91 | 1.10 |
| 52014 | 1,000 exact | Matches, 1 | 1.12 | 0.89 | 1.11 | 1.07 |
| 52016 | 1,000 exact | Matches, 1 | **1.86** | 0.82 | 1.10 | 1.07 |
| 52018 | 1,000 ranges | Matches, 4 | 0.52 | **1.57** | 1.04 | **1.26** |
| 52020 | 300,000 exact | Matches, 4 | 0.87 | 1.15 | 0.78 | 1.12 |
| 52022 | 1,000 exact | Inserts, 4 | 0.87 | 1.04 | 0.81 | 1.34 |

| Seed | Hosts, and processors | Changes a second | A read | p50 | p99 |
|---|---|---|---|---|---|
| 52001 | 1, 24 | 500 | 1.09 | 1.00 | 0.82 |
| 52003 | 2, 8 | 500 | 1.00 | 0.63 | 0.66 |
| 52005 | 1, 4,096 | 200,000 | Both releases failed | | |
| 52007 | 2, 4,096 | 200,000 | 1.04 | 0.99 | 1.00 |
| 52009 | 1, 8 | 50,000 | 1.00 | 0.90 | 0.97 |
| 52011 | 2, 4,096 | 500 | 0.93 | 0.85 | 0.71 |
| 52013 | 1, 256 | 200,000 | 1.06 | 1.04 | 0.42 |
| 52015 | 2, 24 | 200,000 | 1.00 | 0.68 | 1.53 |
| 52017 | 2, 4,096 | 500 | 1.00 | 0.64 | 0.80 |
| 52019 | 1, 256 | 200,000 | 1.00 | **1.34** | 23 |
| 52021 | 2, 4,096 | 500 | 1.00 | 0.55 | 0.63 |
| 52023 | 1, 4,096 | 200,000 | 1.00 | 1.10 | 1.03 |

## Causes

These were written before [the second run](#the-second-run), which includes the commits named here.

| Slowdown | Cause | Evidence |
|---|---|---|
| A small list, by 1 to 5 ms | The program takes 1 to 2 ms longer to start. The rest is unexplained | Measured with `--version`: 644 page faults against 553, and 5.2 million instructions in `main` against 2.9 |
| Lookups just after edits of 1,000 rules: 52008, and perhaps 52002 | Worn trees, and lookups by number from an index's renewal until the next plan | Inferred. 129ed455 renews a sixteenth as often. 52002 alters only actions, which fits that less well |
| The load of 52004, by 46 ms, and edits of 300,000 rules | Building and editing a forest, which 0.5.0 lacked at that size | Inferred from [the loads of other policies](loading-policies.md). fdd02335 and 368ecec4 shorten the two |
| Four writers' new matches in 1,000 ranges, 52018 | Probably edits of overlapping ranges in a forest | Not profiled |
| The load of 52016, 86 ms against 46 | Probably the spread of so short a command | Loads of 1,000 rules took 46 to 148 ms under 0.5.0, and 69 to 86 now. 52014 is the same kind of draw |
| Frees in 52019, 16.6 µs against 12.4 | First put down to the hypervisor, since p99 was 3.8 ms. The second run speaks against that | Two small forms of the draw, nine times each on three busy cores, gave 6.3 against 6.3 and 23.0 against 25.1. Without lingering they gave 6.3 and 21.8. A third, five times under heavier load, gave 35 against 26 |

**Seed 52005.** Its readers make all the replacements, and half alter a match. Both releases exited with 1, and the reasons that the sweep printed were cut from the saved output. The same file passed three times of three on three cores.

## The second run

51569d78 ran against 0.5.0 in every draw that had a figure over 1.1, in 52023, and in three new draws. The method and the size of the machine were the same. Cores waited 2.75 s during 52019 and 52015 together, and at most 0.6 s in each other part.
The answers agreed in every draw of commands.

| Seed | Load | Apply | Lookup | List |
|---|---|---|---|---|
| 52002 | 0.54 | 0.95 | 0.95 | 1.03 |
| 52004 | 1.11 | 0.91 | 0.47 | 1.03 |
| 52008 | 0.98 | 0.89 | 0.75 | 1.08 |
| 52010 | 0.85 | 0.98 | 0.99 | 0.96 |
| 52012 | 0.54 | 0.85 | 0.78 | 0.96 |
| 52014 | 0.60 | 0.86 | 0.95 | **1.16** |
| 52016 | 0.59 | 0.88 | 1.03 | **1.18** |
| 52018 | 0.55 | **1.49** | 1.02 | 1.11 |
| 52020 | 0.75 | 1.00 | 1.05 | 1.07 |
| 52022 | 0.60 | 0.98 | 1.01 | **1.18** |
| 53002: a block list of 30,000, actions, 1 writer | 0.48 | 0.78 | 0.94 | 1.05 |
| 53004: 30,000 ranges, groups, 1 writer | 0.57 | 0.93 | 0.85 | 0.97 |
| 53008: a block list of 300,000, inserts, 4 writers | 0.69 | 0.82 | 0.80 | 1.03 |

| Seed | A read | p50 | p99 |
|---|---|---|---|
| 52015 | 1.00 | 0.62 | 0.76 |
| 52019 | 1.00 | **1.58** | **29** |
| 52023 | 1.00 | 1.02 | 1.00 |

These slowdowns remain:

- **Frees in 52019:** p50 is 21.0 µs against 13.3, and p99 is 4.1 ms against 0.14. No new round was as good as an old one, and the first run gave nearly the same p99, so this is a regression. [Its readers fall into a bunch](bunched-writers.md).
  The draw has 256 processors, a 2 MB table, 2 million skewed reads and 200,000 replacements a second, and its readers make half of the replacements.
- **Four writers' new matches in 52018:** 176 ms against 118. It is still not profiled.
- **The load of 52004:** 235 ms against 211, with rounds that overlap.
- **A list of 1,000 rules:** up to 2.6 ms longer.

**Seed 52005** ran three times on each program, in turn, through `gracetree run --check inline --json`. No run had a violation or a wrong answer. 51569d78 passed all three. 0.5.0 failed two for missing 95% of the schedule:
"only 568947 of 600000 scheduled replacements were accepted outside faults", and the same with 554497. The failure of 0d15ae1d probably had that reason too, but it did not recur on the new code, so that is not shown.

## The third run

691b1ca6 ran against 0.5.0 in 24 new draws, on 32 vCPUs. Cores waited 0.4, 1.0 and 4.2 s in the three parts. No run failed, and the answers agreed.

| Seed | Rules | Edits, and writers | Load | Apply | Lookup | List |
|---|---|---|---|---|---|---|
| 52004 | 300,000 prefixes | Inserts, 4 | **1.16** | 1.06 | 0.63 | 0.99 |
| 52018 | 1,000 ranges | Matches, 4 | 0.66 | **1.40** | 0.78 | 0.77 |
| 61000 | 300,000 ranges | Matches, 4 | **1.33** | **1.74** | 0.76 | 1.04 |
| 61002 | 30,000 ranges | Matches, 4 | 0.51 | **1.12** | 0.96 | 1.06 |
| 61004 | 1,000 exact | Actions, 1 | 1.18 | 0.83 | 0.99 | 1.22 |
| 61006 | 30,000 exact | Groups, 1 | 0.64 | 1.08 | 0.92 | 1.00 |
| 61008 | 30,000 prefixes | Matches, 4 | 0.50 | 1.13 | 0.76 | 1.04 |
| 61010 | 1,000 prefixes | Actions, 1 | 0.55 | 0.82 | 1.14 | **1.20** |
| 61012 | A block list of 300,000 | Inserts, 4 | 0.83 | 1.15 | 1.02 | 1.00 |
| 61014 | 1,000 ranges | Matches, 1 | 0.60 | 1.21 | 0.96 | 1.06 |
| 61016 | 300,000 ranges | Groups, 4 | **1.40** | **1.44** | 0.66 | 1.09 |
| 61018 | A block list of 1,000 | Matches, 4 | 0.79 | 1.21 | 0.89 | 0.93 |
| 61020 | 1,000 ranges | Matches, 1 | 0.80 | 1.48 | 1.01 | 0.97 |
| 61022 | A block list of 30,000 | Inserts, 1 | 1.01 | 1.00 | 0.85 | 1.08 |

In the twelve draws of readers, a read cost 0.97 to 1.14 of 0.5.0's, p50 was 0.51 to 1.18, and p99 0.47 to 1.06 but for one 1.48. The sweep marked only the **1.14** of 61009.

| Slowdown | Cause | Evidence |
|---|---|---|
| Applying new matches, and loading 300,000 rules | The host edits or builds a forest beside its index | With forests turned off, on three busy cores and seven rounds, 61000's apply went from 1.61 to 0.87 and its load from 1.88 to 0.87. 52018's apply went to 0.91 |
| Four writers in 52018 | The same. They only keep the host's applier busy | That thread took 140 ms for 100,000 edits, against 90. Its profile is flat: about a third is the trees, and an eighth their log and lock. Quicker edits of the trees then brought it to 107 and 121, against 80 |
| A small list, by up to 3 ms | The program defines more commands as it starts | In a profile of `--version`, its own code has twice the samples, mostly in CLI11, which is 0.5 ms. The rest is unexplained, and the ratio ran from 0.77 to 1.22 |
| Single lookups under 200,000 changes a second, 61009 | Not established. A single lookup passes more choices now, for tables, wide rules and forests | Old and new shared the same cores eight times, and new was 3 to 8% slower, with changes or none. Their profiles have the same shape |

The forests stay. Under changes they make [lookups in real policies](lookups-third-pass.md) several times as fast as 0.5.0's, and the slowest of these draws still applies over 340,000 edits a second.

## The final code

f3bf22cd ran against 0.5.0 on 32 vCPUs, where cores waited under 0.2 s in each part.

| Draw | 0.5.0 | Now |
|---|---|---|
| 52019: p50 in µs | 12.7, 13.6, 11.8, 11.8, 11.8, 12.0 | 11.5, 12.3, 11.3, 11.1, 11.4, 11.1 |
| Its p99 | 195, 1,024, 360, 195, 240, 170 | 95, 487, 340, 78, 176, 58 |
| Its tracker's cores | 0.73 to 0.80 | 0.41 to 0.56 |
| 52018: apply in ms, the median of five | 146 | 155 |
| 61020, likewise | 170 | 169 |
| 61000: load and apply, medians of three | 209, 123 | **258, 288** |
| 61009: a read in ns, the median of four | 7.5 | 8.7, with rounds that overlap |

So 52019 is now ahead of 0.5.0, and 52018 is within a tenth. 61000's apply is 2.35 times 0.5.0's, where the third run had 1.74; on three busy cores it went from 1.75 to 1.54 and 1.61 over those commits. That difference is unexplained.
61009 has now been about 15% slower twice, so it is no accident of one run.
