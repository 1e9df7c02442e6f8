# Where the time goes on 110 one-core machines

[earlier-figures.md](earlier-figures.md#the-fleet) has the results and the method. This entry has the profile and the roofline behind the misses
there, and what was tried. Times are p50 / p99 in ms. Unless it says otherwise, a figure is one short run on a table of 256 MB, from
builds between d700225 and f8748d3; the longer profiles had 512 MB or 1 GB. Two runs of one build differ by about 15% at p50, and severalfold at p99.

## The rate: the slowest host's core, not the relays' bytes

Two earlier clusters had both stopped near 35 MB/s at their busiest agent, so the guess was that relays were short of bytes. That was wrong.
Offered 500,000 a second, no link had unsent bytes when sampled, and TCP's pacing rate was over 50 times what it carried. With 18 children
the root sent 97 MB/s, and the rate stayed where it was. What was full was the core of the slowest few hosts: 3 to 15% idle and 10 to 16% stolen,
where the median host was 40% idle.

| Share of a core at 234,000 a second, 20 hosts | A slow relay | A fast leaf |
|---|---|---|
| Applying and freeing | 33% | 18% |
| The agent's loop, and the host's cache | 9 | 2 |
| The network's tunnel | 7 | 2 |
| Readers | 13 | 9 |
| A writer, on eight of the hosts | 8 to 10 | |
| The machine's own services, interrupts, and stolen time | about 25 | under 5 |

**Roofline.** A slow relay with a writer has about 45% of its core left for applying and relaying together. At 500,000 a second that is 0.9 µs a record,
of which relaying to five children takes 0.4. So applying would have to take 0.5 µs there, and 0.3 on a median host. It takes 1.4 to 2. The floor spins for a
fixed 300 ns on any machine, fast or slow, and has two children.

The profile of applying is flat. A replacement misses the cache on its number's bucket, its slot, the old rule, the old and new blocks' states and four
lines of the new block; a new match adds its bucket and the sieve. Under nested paging most of those also miss the TLB. The largest item, a fifth, was
prefetching one block at a time; fetching sixteen together (70c43ba) took it from 1.4% of a core to 0.9 at 50,000 a second.

| Tree: the root's children, and each relay's | Accepted of 500,000 | Day |
|---|---|---|
| 5, 5, the default | 195,000 | 36 / 82 |
| 18, 5: two levels | 208,000 | 36 / 87 |
| 11, 3 | 244,000 | 37 / 102 |
| 5, 5, with the 30 fastest hosts as the relays | 240,000 | 35 / 110 |

Either of the last two relieves the slowest host of some relaying, and gains a fifth. Neither became the default. The first doubles the root's bytes,
which one-core coordinators cannot spare. The second would need the log to reseat hosts by their speed; an operator can do it with `near_root`.

## The wait: the slowest of 107 hosts, at each hop

A temporary build stamped each batch on each machine. Each interval was taken on one machine's clock.

| Mean, ms | A typical path | The path that ended each wave |
|---|---|---|
| Three hops down and up, with the waits for a core at both ends | 9.8 | 20.4 |
| Waiting for the applying thread | 0.1 | 2.5 |
| Applying | 0.4 | 1.5 |
| The local grace period | 0.1 | 3.2 |
| Making reports | 0.1 | 0.4 |

**Roofline.** Three round trips of 2 ms and 0.4 ms of applying make a wave of 6.4 ms. A typical subtree answers in 12. The wave takes 21 to 24, since on most
waves some machine is stalled: the busiest hosts were 20 to 30% idle, and lost up to a third of their time to other tenants. The floor's wave is 10 to 12, with two
levels and a third of our work on each host. The commit takes 5 to 6 ms against a bare flush's 3.3, and the queue before it is as long.

### What did not help

Comparing whole runs could not resolve 10%. So one run switched between settings every 2 s, by log position, four times each. Cells are the mean p50.

| Setting | Day | Night | A leaf's agent, by day |
|---|---|---|---|
| The defaults | 43 | 30 | 12.9% |
| Slices of 0.1 ms for the loop and 0.3 ms for applying, so that they displace readers at once | 44 | 29 | 12.9% |
| Relays too run the loop on the applying thread | 45 | 33 | 13.3% |
| A batch every 8 ms | 40 | 33 | 12.3% |
| A batch every 12 ms | 41 | 35 | 11.5% |
| The first three together | 40 | 33 | 13.0% |
| The runner's observer wakes 20 times a second, not 250 | 41 | 31 | 12.8% |

Within one setting the day ranged from 34 to 50, so none is a gain. In whole runs, against 34 by day and a commit of 5.7 ms: fanout 10 gave 43, since its relays are
busier. etcd on one thread gave 32 and 5.0 ms, for 0.40 of a core in place of 0.56. etcd with no snapshots, compaction or frequent flushes of its database gave 35 and 5.2.
A first try at short slices was no test at all: the helper that it called also sets `SCHED_BATCH`.

### Memory that is touched for the first time

These machines give free pages back to their server, so a fresh page costs about 35 µs, and stops the whole machine meanwhile. An agent touches
two streams of them, each of 1 MB a second: the log that it keeps in memory, until that reaches 48 MB, and its cache on disk. Renewing the cached checkpoint adds bursts of 4 MB a second.

| 1 GB table, 6 to 22 s after the start | Day | Night | Wave by day |
|---|---|---|---|
| The defaults | 43 / 149 | 36 / 130 | 31 |
| Hosts keep 4 MB of log | 40 / 73 | 30 / 114 | 22 |
| And no cache on disk | 36 / 73 | 29 / 72 | 23 |

The first stream ends 50 s after an agent starts. Shrinking it would improve a short benchmark and nothing else, and a host that was cut off for
a few seconds would have to fetch from the root. So it stays, and the measured runs add a second day after it has ended. That day's p50 was no better than the first's
(44 against 43), so most of the gain in this table was probably noise; its p99 was lower in all three rounds. The cached log's pages are now dropped once flushed, so that the next
stretch reuses them. That should save about 0.4% of a core, and was not timed by itself.

Once, one host took over a second for each batch, for 14 s. It was named, and frees waited. Its readers made almost no reads either, so the machine itself was stalled.

## A leaf's agent

| Share of a core, 50,000 a second, 1 GB | |
|---|---|
| The table and the heap | 4.6% |
| Decoding records, and the replica's own accounts | 1.1 |
| The loop: the kernel, TLS and the protocol, for 150 batches a second | 3.9 |
| Fresh pages for the log in memory | 0.8 |
| The cache on disk, and renewing its checkpoint | 1.2 |

The split is from grouping symbols, and is rough. The samples sum to a point or two less than the kernel's own count. Fewer batches save 0.25 ms each, so even 83 a second left 11.5%. **Roofline:** one wake-up, one receive and one send
for each batch are about 1.5%, and ten overlapped misses for each record about 2%. Reaching 8% needs both applying and the loop to be a third cheaper, and neither has an item above 0.8%.

## A writer's host in a flood

At 3 million a second, submitting took 20% of the core and the client's thread 13%, of which `malloc` and `free` were 10: a refused request was freed 100 ms later, on
another thread. 168,000 a second were accepted, and 19,000 verdicts were late. The client now refuses a flood inside `submit` ([flow-control.md](flow-control.md)), and the runner makes
one allocation less for each request.
