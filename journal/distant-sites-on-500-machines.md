# Distant sites on 500 machines

These runs answer [the latest questions](fleet-questions.md#the-same-at-the-size-of-the-target). **1,000 machines were asked for and refused,** since no more than 500 were available.
A cluster of 104 machines took 40 core-hours, and one of 500 took 139. Each ran three days. Every answer was right, and no change was refused.

## The method

Hosts had one virtual core, and the three coordinators four. The hosts were split evenly into five sites, whose round trips to the coordinators were 0, 74, 163, 214 and 250 ms.
Eight writers, spread over all the sites, made 5,000 changes a second. Packets passed through tunnels on each machine's own cores, with an MTU of 60,000. Some hosts lost over a third of their time to other tenants.

```sh
bench/day/machine prepare PREFIX KIT COORDINATOR... HOST@SITE...
bench/day/machine run PREFIX KIT INDEX WORK JUDGE calm go-away calm burst pause-top pause-rack kill-root \
    --rate 5000 --calm-s 15 --load 25000 --rules 10000 --away 5 --refill 1000000
gracetree-bench-floor INDEX FOLDER ADDRESS... --sites 5 --root-fanout 10 --fanout 10 --rate 5000 --busy-percent 3
```

From `go-away` on, 1% of the hosts stayed paused. Every other fault lasted 2.5 s. The rack was the top of the tree: 20 hosts of 100, and **a rack of 40** of 496, which held both gateways of three distant sites.
A paused host's kernel still answers, so no machine was really off. The 100 hosts ran 8452626b with spare gateways, and the 496 ran 4df995e1 with [a fix that the first had called for](bugs/distant-site-drops-its-first-chunk.md).

The floor took turns with the days on 100 hosts, with a fanout of 4. On 496 I had misnamed its program, so it ran once before the third day and twice after it. It carried about 4,600 records a second, since it rounds each submission down.

## With no fault

Cells are p50 / p99 in ms until in force, for each of three runs.

| Hosts | gracetree | The floor |
|---|---|---|
| 100 | 584 / 1,414, 458 / 674, 458 / 679 | 436 / 653, 451 / 629, 445 / 712 |
| 496 | 453 / 603, 457 / 691, 456 / 689 | 443 / 689, 446 / 730, 445 / 688 |

Five runs of six were within 1.05 times the floor at p50 and 1.08 times at p99, where the target is 1.25. In the first run on 100 hosts, the root found its disk slow four times, and the verdicts were late too. I did not confirm that as the cause.

The distances alone allow 413 / 500 for the writers of the 496. The floor's p99 is about 200 ms above that, as ours is. So most of the tail that [the earlier run](seating-by-distance.md#on-separate-machines) could not explain belongs to the machines or their network.

## With faults

Cells are the worst time of each run, in ms, unless the row says otherwise.

| Event | 100: readers | Healthy wait | 496: readers | Healthy wait |
|---|---|---|---|---|
| 1% go away | 685, 534, 466 | 1,076, 902, 725 | 542, 472, 528 | 818, 730, 791 |
| They stay away | 623, 492, 604 | 905, 726, 853 | 536, 568, 524 | 795, 801, 788 |
| Another table gets a burst of 50,000 | 573, 899, 720 | 830, 913, 866 | 673, 781, 673 | 802, 941, 900 |
| A relay at the top is paused | 544, 480, 465 | 852, 763, 733 | 478, 468, 526 | 735, 728, 782 |
| The rack is paused | 742, 726, 605 | 1,085, 1,027, 1,015 | 748, 821, 919 | 963, 1,063, 1,313 |
| The root is killed | 897, 788, 758 | 1,142, 1,040, 1,013 | 807, 811, 815 | 1,067, 1,080, 1,073 |
| The whole day: p99.9 | 1,241, 788, 664 | 1,494, 945, 927 | 694, 755, 812 | 1,001, 1,004, 1,201 |

On 496 hosts the readers **meet** the p99.9 of 1 s, and the healthy wait **misses** it, by 1, 4 and 201 ms. That day has a failed rack and a killed root in 72 s, so its p99.9 is close to its worst.
The farthest writers need 500 ms with no fault, and a calm wait already reaches 800. Nothing was tried against the miss.

Spare gateways cut the rack's cost from 2.3 to 2.9 s to about 1 s. During the days, the root named as many hosts as had been paused, and no more. It named three others once, as the 100 hosts were starting.

**Waits leave out healthy hosts.** On 496 hosts, up to 2.2% of calm waits did, 2 to 6% beside the rack, and 12 to 17% beside the burst. Such a wait names the host, so no promise is broken.
The burst probably makes distant hosts later than the wait allows for. That was not followed up.

## An empty fleet

Every host lost its memory and its folder at once. The target was 2 minutes until all served a million rules again, and each listing matched the one from before.

| Hosts | Half, in s | All |
|---|---|---|
| 100, before the fix | 5.6, 5.4, 5.2 | 22.7, 22.4, 15.4 |
| 496 | 7.1, 7.5, 8.6 | 12.4, 11.8, 17.0 |

With the fix, creating and loading the day's three tables took 12 to 13 s, where it had taken 56 to 57. In the third run, 189 hosts still logged that they could not catch up before they did, and 13 waited for a source that got nothing itself.
