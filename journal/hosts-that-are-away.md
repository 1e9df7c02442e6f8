# Going on without the hosts that are away

**Problem** At 50,000 changes a second, one silent host or stalled reader had every writer refused after 78 s, and one host on a
2 Mbit/s link held the fleet to 15,900 a second. The bound is that a bad host should cost the others nothing but the time to notice it:
1.35 s for silence, and 1 s for lateness.

## Who is left out

| Option | Why or why not |
|---|---|
| Each host frees as soon as its own readers have passed, and the root counts nothing | The root still needs a position for the cap, the pace, trimming and `--wait-healthy`. A trial of this let a stalled host grow to three times the cap |
| The root names the `slowest` member of a lagging claim | That is a leaf, even when its relay's link is at fault |
| Relays leave late children out by themselves | No one place could say who was left out of a given position, or keep a flood from emptying the claim |
| **Each machine times only itself and its children's links. The root logs the names, and runs the coverage rule a second time without them** | The first rule, which decides what is in force, is untouched. Names outlast a root, and every host can print them from its own ledger |

A host under `reclaim = "host"` therefore also waits for the healthy hosts before it frees. That is more than is promised, and costs nothing:
with nobody behind, the two modes send the same batches.

## Slow is not the same as behind

The pacer keeps a slow host within its window, so that host may never be a second late. It is first named *slow*, which takes it out of the
pace, and only later *behind*. In the simulator, with 12 hosts at 50,000 a second for 10 s and one relay's link limited:

| | 600 kB/s | 250 kB/s | 30 kB/s |
|---|---|---|---|
| As built: refused, and the longest healthy wait | 0, 1.03 s | 0, 1.00 s | 0, 1.15 s |
| Without naming slow hosts | 83,466, 0.58 s | 30,238, 0.99 s | 0, 1.40 s |
| Without the root's direct word to the relay's children | 0, 1.06 s | 0, 1.00 s | 0, 2.54 s |

Without the test for a flood, an overload of machines whose speeds differ twofold named two of them; with it, none.

## What was wrong at first

- A backlog was dropped for a checkpoint whenever it grew long. A restore that took longer than that never ended. It is now dropped only
  while the replica waits for its own readers.
- At most half of the hosts could be named, whatever the cause. Stalled readers on most hosts then stopped the writers after all.
- One large batch in flight counted as a full link, and so as a flood, which hid a slow host.
- A replayed cache freed only what was in force.

## On real processes

`bench/away/run` has nine hosts, of which one is dead, one cut off, one on a 2 Mbit/s link and one has a stalled reader. These runs had all
twelve members on four cores and one disk of a machine that was busy with other work.

One run of each, with 100,000 rules and 50,000 replacements a second:

| Run | Result |
|---|---|
| `host`, 30 s | None failed. The healthy wait paused for 1.64 s. Its p99 in 5 s periods was then 32 to 84 ms, against 42 to 91 in force with no fault |
| `host`, 24 minutes | **1.37 million of 72 million failed**, all in one stretch of about 28 s, after all three etcd members reported a slow disk and lost their quorum. Other work on that disk is the likely cause, but that was not shown; the large trim came five minutes later, and cost nothing. The p99 of the median 10 s period was 53 ms, against 90 to 287 in the three periods before the faults |
| Its memory and disk | Level from about the 18th minute: 130 MiB on a healthy host, 876 on the stalled one, and 830 on a coordinator's disk. The slow host's memory rose until the 22nd, to 200 MiB |
| Its end | A load and a rollback worked. All four hosts had caught up 1.6 s after the repair, from checkpoints. No reader had a wrong answer |
| `cluster`, the slow link alone | `slow-host` came after 1.0 s, and the fleet took about 15,000 a second |

## Coming back to a large table

`bench/away/return` has four hosts, 8 million rules and 50,000 replacements a second, with default settings. Two hosts were away for 420 s, in which the log was trimmed. This is one run, with all seven members on four cores of a busy machine.

| The host | Changes made up | Of those, from the log after the checkpoint | Seconds |
|---|---|---|---|
| Its agent was paused, and its reader went on and got right answers | 21.0 million | 4.0 million | 5.7 |
| It had lost its shared memory | 21.3 million | 4.3 million | 6.3 |

Even if only the log's part is counted against the whole time, that is 14 times the live rate, where the aim is three. Nothing needed to change.
While they were away, 321,000 changes failed in 13 s in which etcd reported a slow disk and lost its quorum. Tests were then running on the same cores and disk.

### Thirty minutes

| Run | Result |
|---|---|
| Four hosts away, on the shared disk | Stopped after 21 minutes. **165,922 failed** in two stretches of a few seconds, in which etcd lost its quorum. Its log blamed the disk, on which other work was compiling |
| The same with the members' data in a tmpfs | None of 92.5 million failed. The healthy wait paused for 1.62 s. The p99 of the median 10 s was 55 ms, against 46 to 59 in force before the faults |
| One site of three cut off, in a tmpfs | None of 92.5 million failed. The pause was 1.64 s, and that p99 53 ms, against 53 to 69 |

The last two ran at once, on the same four cores. For six minutes three simulators ran there too, by mistake: a low priority counts only within a session's group. The p99 of 10 s then
reached 1.0 s, and agents' memory rose by up to 150 MiB. Over the last ten minutes it was level: 118 to 133 MiB private on a healthy host, 354 on the stalled one, and 140 to 245 on a coordinator, whose
disk held 420 to 820. A load and a rollback worked, all hosts had caught up 1.7 s after the repair, and no reader had a wrong answer.

### On the real disk

`bench/away/disk` now records each second's slowest flush, what the disk took, and what the members wrote. Other work compiled and tested on the same disk throughout.

| Run | Result |
|---|---|
| Four hosts away for 30 minutes (0d15ae1d) | **None of 93 million failed.** The healthy wait paused for 1.70 s. A load and a rollback worked, all had caught up 8.0 s after the repair, and no reader had a wrong answer |
| Its p99 in the median 10 s | 26 ms over the first ten minutes, against 25 to 27 in force before the faults. Over the whole run it was 36 ms, and 100 in the last five minutes: tests, and then the next run, shared its cores |
| Its memory and disk | Level from the 15th minute, and up to 26 MiB more once the cores were shared: 98 MiB private on the writer's host, 315 on the stalled one, and 750 to 813 on a coordinator's disk |
| One site cut off (fdd6dda5) | **121,122 of 54 million failed**, all in the stall below. It was stopped after 18 minutes |

The members' own writes did not stall the disk. They wrote 66 MB a second: each etcd 15, each coordinator's archive and checkpoints 6, and each host's cache 1. The median second's slowest flush took 4 ms.
None took over 47 ms around the two large trims, nor over 85 ms in the first 20 minutes.
With 8 million rules (`bench/away/return` for 110 s, too short for a trim), none took over 53 ms, and no change failed. The host that had lost its shared memory then made up 6.7 million changes in 22 s, on shared cores.

There was one stall, which both runs met. For about 6 s flushes took up to 0.5 s, while the disk took several times what the members wrote, and 2.2 GB were discarded. Both roots stepped down for 1.4 s, and the healthy wait reached 2.9 s.
The same coordinators became the roots again. "etcd has no quorum" means only that a probe took over 0.5 s, and holds back no write. We changed no timeout: such commits leave no verdict within 1 s either.

## Left open

- A slow host that still answers holds the log until that is three quarters full, and the root reads it from the store for that host.
- If more than a tenth of the fleet is slow, as behind one site's link, the others may still be held to its pace.
