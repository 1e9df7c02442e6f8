# Pacing by the leading host

**Problem** Under `reclaim = "host"`, [a host that slowed set everyone's pace](bugs/slowing-host-refuses-changes-until-named.md) for the second until it was named. The bound is that it costs writers nothing,
and a wait for the healthy hosts only the 1 s after which a host counts as behind.

| Option | Why or why not |
|---|---|
| Name hosts sooner | Every hiccup would raise an alert and move a relay's children |
| Let records wait longer, or widen the pacer's window | Every wait in a true overload grows as much |
| Pace by a percentile of the hosts | A slow gateway holds back a sixth of them |
| **Pace by the fastest host while no more trail than could be named slow, and there is no flood** | It leaves out only those who would be named a second later. The fastest host still bounds the start of a flood |

Only the last was built. A host trails if it takes over 0.3 s to receive or to apply a batch, timed from when its own parent or it had that batch. So a relay's children are not counted with it.

Two changes came with it.

- The pacer had also bounded the queue of a link that is suddenly capped. A parent now stops adding to what is on its way once a report is 0.15 s overdue.
- A host was behind only if one step took it over 1 s, and then 0.2 s later. A host that is slow, or trails with few others, is now behind as soon as it holds a claim that is 1 s old by the root's clock.

## In the simulator

`gracetree-sim slowdowns --shared --sites 3` pauses every host at random, and takes 40 to 70% of one victim's time after another. Cells are the changes refused, and three p99s in ms:
until accepted, until all but the victims have applied, and until a wait for the healthy hosts ends. Each is one seed at 50,000 a second.

| Fleet and victims | Before | After | After, with no victim |
|---|---|---|---|
| 497 hosts, one in each 15 s | **42,009**; 469, 796, 1,418 | 0; 87, 598, 982 | 0; 50, 649, 674 |
| 48 hosts, one in each 5 s | 0; 412, 662, 1,304 | 0; 138, 402, 1,088 | 0; 122, 420, 552 |
| The same with 100-byte records | **157,034**; 950, 1,184, 2,116 | 0; 96, 424, 1,090 | 0; 61, 432, 511 |
| 48 hosts, two at any time | **109,245**; 1,172, 1,312, 2,458 | 0; 140, 384, 1,312 | 0; 122, 420, 552 |

The first row has `--hosts 497 --seconds 45 --stolen 0.03 --stolen-slice-us 80000 --victim-every-us 15000000 --victim-threads 20 --batch-interval-us 10000`. The 500 machines' healthy p99s were 730 and 1,225.
Our first models, with short pauses and milder victims, refused nothing. In the last row, with only slow hosts named behind early, the healthy p99 was 1,896, and 2,712 with a second seed. With trailing ones too it is 1,312 and 1,264.

**The wait for the healthy hosts still includes a victim until that is 1 s late**, as `--wait-healthy` promises. So its p99 is within 1.5 times the calm one only where waves are slow already, as in the first row, or victims are rare.
In the other rows it is 2.0 to 2.4 times. Only naming hosts that are under 1 s late would change that.

## On real processes

`FAULTS=stolen bench/away/run` stops two of nine agents for 98 to 99% of 3 s, in each 6 s. These are single runs of 36 s on three busy cores, before trailing hosts were named early. Ranges are of 5 s periods.

| | Before | After |
|---|---|---|
| Refused at 50,000 a second | 0 | 0 |
| Its longest healthy wait | 2.5 s | 1.4 s |
| Refused at 150,000 | 1,011,417 | 0 |
| Its verdicts' p99, which with no victim was 40 to 91 ms | 368 to 1,533 | 34 to 89 |
| Three hosts at 50,000, 100,000 and 150,000, one link capped at 2 Mbit/s: verdicts' p99 in that period | 311, 518, 636 | 24, 26, 26 |

## The cost

With 40 simulated hosts, a flood of small records is paced as before: 240,000 are taken a second, with a p99 of 480 ms. A flood of 1 KB records is bound by the relays, and is taken at the same rate as before.
Its p99 rose from 440 to 650 ms, since several relays must trail before the slowest sets the pace. Neither flood named a host. `reclaim = "cluster"` is paced as before.
