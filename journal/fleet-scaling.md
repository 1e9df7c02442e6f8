# What limits the many-host mode

docs/fleet.md has the figures. Real machines could be had for only a quarter of an hour, and at most 110 of them in
one cluster, so nothing was tuned on them and most settings have one run. The causes below are read from those runs'
counters; none was confirmed by removing it.

Three more runs at 110 gave no report. The two with logs were still waiting for members when the launch script's time
limit ended them. The likely cause is that script, which had put the machines out of step; all three passed when repeated.

## 1,000 machines were not run

A request for 1,000 one-core machines was refused: none could be started at the time. It was not repeated. So nothing
is known from real machines about 2 billion reads a second, the growth of p99 past 110, or joining and faults at that
size. The most that was measured is 215 million reads a second.

The 250 ms target is in doubt there. Day p99 rose from 134 ms at 30 machines to 178 and 212 at 110, and at fanout 8 the
tree gains another level by 1,000. The simulator gives a rise of only 17% from 110 to 997, but it was three times too
low at 110, and even 17% would take the worse day run to 248 ms and the worse night run to 277.

## p99 is 5 to 13 times the bare wave's, not 2.5

The bare wave is one trip down the tree and one back. A free needs a trip up to the root, a commit, the wave, a second
commit for the "freed" record and a trip down. At 110 machines the first two alone (`accepted_us`) take 44 ms at the
median, five times the wave's 9 ms, and the whole takes 101 to 106. So even instant hosts would miss the target while
a commit costs this much. A coordinator's one core runs etcd (up to 18% of it), an agent that applies every update
and may feed the tree (25 to 28%), and the tunnel, so each step of a commit can queue behind the others.

Next to try: no replica on the root's core (keep checkpoints on the standbys only), and sending "freed" without a
commit of its own.

## Settings, measured at 110

| Setting | Day p50, p99 in ms |
|---|---|
| Defaults: self-clocked, fanout 8 | 106, 212 and 101, 178 |
| Writers under the root, batches no closer than 10 ms | 66, 166 |
| The same, fanout 4 | 90, 172 |
| The same, fanout 32 | 369, 948 |

The simulator had the order right (seat the writers near the root; 4 to 10 are alike; 32 is bad) and the size wrong: it
gave 59 ms for the defaults, and a doubling rather than a sixfold rise for fanout 32. Seating and pacing were changed
together, so their shares are unknown. Hosts kept for relaying were not measured on real machines.

## The flat star is no slower at 110

The guess was that it could not carry the updates. It can, since an update is 17 bytes and not 64, and it has no log,
no encryption and no commit. Its root sends 94 MB/s and handles 226 messages a batch, both in proportion to the hosts;
gracetree's busiest agent handles 10 MB/s at both 30 and 110. The star should fail at a few times this size or rate,
but that was not run. Messages a batch did rise for gracetree from 30 to between 36 and 44. Batches slowed from 81 to
about 53 a second while writers' submissions, which a timer paces, did not.

## 250,000 a second, and the leaf's 10%

Both are the cost of applying. The flat star's hosts, which do little else, use 13% of a core at 50,000 a second: 2.6 µs
a replacement on a 1 GB table. A profile puts it in cache misses in the heap's free and allocate paths and in the
table's index. Five times that, with the readers and the tunnel, is the whole core on the slower machines, and the
slowest host sets the pace. On one fast machine the same rate holds, with a p99 of 68 to 120 ms. Merging replacements
of the same rule within a batch would cut the work under skewed traffic; it was not built.

The same cost makes recovery from a long silence slow. After a host was paused for 120 s on a busy machine, frees
resumed in 0.2 s, but some replacements were refused at the cap until it had worked through the backlog: 1.4 million.

## Restart after losing every coordinator

Frees took 3.8 s, against a bound of 2 s. That covers starting the processes, rebuilding the tables, and bringing etcd
up from the most advanced disk one member at a time.

## A fault that the drill found

On network namespaces, a coordinator that had been cut off for 4 s gave up its vote after the heal and rejoined as a
learner. A second, later fault in that window lost the quorum, and frees halted for over 10 s though no two
coordinators had been hit at once. A healed coordinator now keeps its vote.
