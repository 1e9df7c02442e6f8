# A hundred hosts on one machine

## The problem

With 100 hosts on 32 cores, `bench/day/run` gave worst waits of 104 to 204 ms through single faults, where the target is 100. A calm period had such waits too.

## Where the time goes

This is one calm run at 50,000 changes a second, on a machine from which the hypervisor took almost nothing. The wait had a p50 of 16 ms, a p99 of 58 and a worst of 149.

| Threads | Cores | Cores' worth of waiting for one | Wakeups a second |
|---|---|---|---|
| The hosts' appliers, which in a leaf also serve the links | 9.9 | 14.2 | 35,000 |
| The hosts' event loops | 3.5 | 6.1 | 25,000 |
| The benchmark's readers | 3.4 | 14.7 | 83,000 |
| etcd and the coordinators | 1.6 | 1.5 | 22,000 |
| The benchmark's writers | 1.2 | 2.0 | 27,000 |
| The hosts' caches | 0.3 | 0.9 | 1,100 |

**The floor.** A change waits up to 8 ms for its batch, and about 3 for the commit. A batch of 400 changes then costs the hosts 107 ms of CPU time, which is 4 ms on the 26 cores that the rest leave.
With a reader's rest of 1 ms and the way back, that is 13 ms at the median and 17 at worst. A fault adds the allowance, which is 45 ms and half a wave. So about 70 ms is the least that a fault can cost here.

An applier spends 2 µs on a change, against [0.23 µs alone](applying-replacements.md), since a hundred tables share 32 MB of cache. The profile is flat: no function has over 8% of that time.
With the whole of `/dev/shm` on huge pages, eight hosts' appliers took 0.57 cores in place of 0.64, in one run each, so that was not pursued.

The median is thus near its floor, and the trouble is the spells. The twelve busiest twentieths of a second showed two kinds:

- Each 1.1 s, every host wrote the same stretch of the log to its cache. That took about 7 more cores for 50 ms.
- Each 10 s, every host fetched a new checkpoint. That took about 1.5 s of CPU time, which fills the 13 idle cores for over 100 ms.

Hosts of a real fleet do both at the same instant too, and may share disks and links.

## The changes

- **Hosts take turns,** by their numbers: 8 ms apart to write a stretch, and 60 ms apart to renew a checkpoint that is still usable. A lower priority was not tried, since the cache's thread shares a lock with the applier.
- **A stretch is written through a small buffer.** One of 1 MB took fresh pages each time.
- **A straggler that is long overdue is not waited for again.** Each change used to wait the whole allowance until the root named the host, after 1.4 s, and the worst of those 170 waves met some other delay too.
  Dropping the host at once would leave a healthy host with a hiccup out of several times as many waits, so it first gets 200 ms.
- **A member whose parent goes away asks a backup at once,** over the link that is open already.

## What they gain

These are single runs of `bench/day/run --hosts 100 --hosts-in-memory --fault-s 1.8 --load 25000`, on one machine from which the hypervisor took 8 to 86 s in a run. Cells are the worst healthy wait in ms.
The variants were switched in one build. 0.7.0 was not run beside them.

| Event | All the changes, two runs | Without the turns | Without the last two changes | Target |
|---|---|---|---|---|
| None: p99 | 31, 32 | 90 | | |
| None: the worst | 70, 44 | 160 | | |
| Calm waits that left out a healthy host | None, none | 0.90% | | 0.1% |
| A leaf is paused | 72, 96 | 137 | 95 | 100 |
| A middle relay is paused | 75, 83 | 73 | 94 | 100 |
| A top relay is paused | **112, 103** | 107 | 123 | 100 |
| A top relay is cut off | 73, 79 | 73 | 82 | 100 |
| A reader stalls | 81, 80 | 73 | 72 | 100 |
| Hosts restart in turn | **76, 102** | 103 | 89 | 50 |
| The coordinators restart in turn | 84 | | | 100 |
| The root is killed; with a top relay | 98; 190 | | | 200; 250 |
| The root is paused | **606** | | | 600 |
| Two leaves are paused; the top fifth is cut off | 75; 234 | | | |

Without the turns, a spell of 137 to 160 ms came every 10 s. With them there was none. The median wait during a paused leaf fell from 60 ms to 17 and 23. Asking a backup at once gained nothing that these runs can show.

**What is left.** The paused top relay was slow in all four runs, and the same relay cut off was not. In the one run that was timed in slices, the slow slice came about 2 s after the pause began.
So the cause is probably the relay's return, when it works through its sockets' backlog and its children move back. That was not traced. The restarts' target of 50 ms lies within the range of a calm period's worst waits here.
An earlier set of runs lost 30 to 55% of its cores to the hypervisor. Its calm waits reached 177 to 1,790 ms, and 190 with no caches at all, so it settles nothing.

## The false report that was none

Slow-disk events had listed a `silent-host` report. A root's status keeps its earlier reports, and the event listed them all. After one paused leaf, two of three slow-disk events showed that leaf's report again, whenever the same coordinator was the root.
The coordinators' logs had no other, and seven such events with no earlier fault had none. Each event now lists only its own reports.
