# What limits the many-host mode

[earlier-figures.md](earlier-figures.md#the-fleet) has the figures. The profile of a free is in
[cluster-data-path.md](cluster-data-path.md), and the trade-offs are in [tree-shape-and-pacing.md](tree-shape-and-pacing.md)
and [commit-before-wave.md](commit-before-wave.md).

## Where it stood

The first measurements had p99 at 178 to 237 ms on 110 machines, a leaf's agent at 16 to 18% of a core, and frees 10 s
behind at 250,000 a second. Applying cost 2.6 µs a replacement, in cache misses. Batched, prefetched applying brought the
leaf to 5%, and relieving the root's one core brought the rest.

The guess then was that 1,000 machines would break the 250 ms target, since p99 had risen by half from 30 to 110. It was
wrong. The root and the relays handle 22 messages a batch at any size, and one more level adds 4 ms to the wave.
Nothing in the runner, the joins or the protocol had to change for 717 machines.

## 1,000 machines were not run

1,000 were asked for and about seven in ten started. The 717 ran the whole load, so each host had 40% more readers and
reads than the target gives it. At fanout 8 a tree of 714 hosts and one of 997 both have four levels, so 1,000 should
differ little, but that is an inference.

Five more runs at 717 gave no report: a third of full length, a third with faults, a third bare wave, the flat star, and
one with larger coordinators. The launch script let machines that had no part in that last one run ahead, and it and
the runs after it then waited for members that had timed out. There was no time to repeat them.

## p99 is 4 to 7 times the bare wave's, not 2.5

At 717 the target is 35 to 55 ms. The medians alone are past it: 33 ms until a record is accepted, and 59 until it is
freed. The bare wave is one trip down and one back, 11 ms. A free also waits for its turn, a commit before the wave and a
commit after it, and a cycle of commit and wave takes 27 ms at this size. Two waves at a time halve the wait for a turn
but did not help: 63 / 189 ms by day in one run, against 57 / 97.

Larger coordinators do not close the gap. With the same 58 hosts, two runs each, five cores gave a day p50 / p99 of
35 / 51 and 37 / 64 ms, and one core 49 / 77 and 37 / 59. What is left is the path's trips and commits, not the root's core.

## The flat star's p99

At 50,000 a second the star has no log, no commit and no encryption, and its root's 78 MB/s still fit one core. Its p99
ran from 55 to 262 ms over five runs, and gracetree's from 50 to 81. Half of the star's best would be 27 ms, which is
what the trips, the two commits and the wave take with no waiting at all.

The star loses on rate. Its root sends every byte to every host and tops out at 230 to 360 MB/s, which is 150,000 to
200,000 a second at 110 machines. At 400,000 gracetree's busiest agent handles 57 MB/s. How wide the gap is depends on the
bound: under 1 s it is 2, 4 and 2.7 times on the three sets of machines, and under 250 ms it is 1.7, 2.7 and 2.5 times.

With fanout 4 and two waves, one run held 300,000 a second at a p99 of 203 ms, where the defaults gave 306 to 621.

## Recovery from a long silence

After a host was paused for 120 s, frees resumed in 0.2 to 0.6 s, but writers met refusals for another 10 to 18 s in
three runs. It has 3.9 million records to apply, and we took that for the cause. But it applies them five to eight times as
fast as they arrive, so the cap should have had room at once.

The cause was the ledger. It kept retired bytes in 1,024 entries, one a batch, and added the rest of a hold to the last.
Batches keep their pace while a host is silent, so that was 5 s in small entries and 73 s in one, which fell only when the
host had passed all of it. Now an entry closes once it is 1/64 of the total, which also bounds their number.

| After a pause of 120 s, one run each on a 5-core VM | Refused after it | Last refusal | Caught up |
|---|---|---|---|
| Before, every read checked | 577,189 | 18 s | 19 s |
| After | 0 | | 19 s |
| Before, checked inline | 115,868 | 9 s | 9 s |
| After | 0 | | 11 s |

Catching up is no faster. In a profile the applier's largest cost was handing events to the external checker.

## Every read checked

The external checker shares each host's one core, and a wave waits for the slowest host. That is the likely reason for a
day p99 of 403 ms at 717 and 191 at 110; it was not profiled.

## The 30-minute run failed on the checker

One run kept every replacement and stayed bounded, but reported the applying thread as stalled for a second on all four
hosts, each time at 1.9 million unfreed versions. With the live versions that is 2^21, where the external checker's
table doubles to 512 MB. Faulting that in at once stopped the checker, its stream filled, and the applier waited inside
its section. The checker now touches the next table a page at a time.
Two runs then went side by side on one build of the tracker: with the old checker the four reports came again, and with
the new one there were none.

The first run failed on only one of those four reports. The judge had let the paused host excuse a stall of any processor
named `replica`, and every host has one. It now tells them apart.

## A fault that the drill found

On network namespaces, a coordinator that had been cut off for 4 s gave up its vote after the heal and rejoined as a
learner. A second, later fault in that window lost the quorum, and frees halted for over 10 s though no two
coordinators had been hit at once. A healed coordinator now keeps its vote.
