# Growing, failing and profiling a fleet, on 11 to 110 machines

These runs answer [the second round of questions](fleet-questions.md#the-second-round), and took 70 core-hours on seven clusters. The main figures are
[at the end](#the-figures-for-c634c323). Hosts have one virtual core, and their packets pass through a tunnel on that core. Pairs are p50 / p99 in ms.
A run is a single one unless it says otherwise. The profiles, the procedures and the 100 newcomers had temporary builds of 95f74d7c to 0ca38fd3, the hosts away had dc3cb192, and the last runs c634c323.

**The main finding is a negative one.** 0.5.0 had never run on separate machines. Run in turn with this release, it has the same wait, the same share of a core and
nearly the same rate. So the step from 196,000 a second in [the first round](fleet-with-the-new-path.md) to 411,000 is not shown to be the code's. These machines may just be better.

## What ends a wave

A temporary build stamped each batch on 30 hosts. The table follows the path that ended each wave, at 50,000 a second. Cells are means in ms.

| | A quiet run | Its worst 5% | A run with stolen time | Its worst 5% |
|---|---|---|---|---|
| Hops down | 4.8 | 13.5 | 10.2 | 20.1 |
| Waiting for the applying thread | 0.8 | 5.4 | 2.4 | 9.6 |
| Applying | 0.6 | 1.6 | 1.6 | 3.9 |
| The local grace period | 0.8 | 5.7 | 5.9 | 37.9 |
| Reports, and hops up | 3.6 | 3.6 | 6.5 | 6.9 |
| The wave | 10.5 | 29.7 | 26.6 | 78.4 |

The quiet run also renewed no cached checkpoint. In the other, four hosts ended three quarters of the waves, and three of those lost 34 to 42% of their time to other
tenants. After each such gap a host has its readers' debt and its batches to catch up on, and a grace period needs each of four preempted readers to run.
The floor has no grace period, and its hosts do less.

**Roofline at 110.** Three round trips of 2 ms and 0.4 ms of applying make a wave of 6.4 ms. The floor's takes 11, with two levels, and ours 24 to 30. A commit takes etcd
4.5 to 5.2 ms against a bare flush's 3. Commits do not overlap, so the oldest record of a batch has queued for as long again. The gap of 14 ms at p50 is therefore
about 3 for the store, and the rest for the slowest host of each wave.

| Tried | Result |
|---|---|
| `SCHED_FIFO` for the agent, 30 hosts, two pairs | 21 / 53 and 24 / 58, against 23 / 69 and 29 / 77. In the first the wait moved from the applying thread to the grace period. It needs privilege, and would starve readers in a flood |
| A batch every 10 ms, 30 hosts, two runs | 29 / 70 and 27 / 63. The median agent fell from 15% to 11%, so a batch costs a host 0.25 ms |
| Taking turns every 2 s in one run on 107: the default, no slowing behind eight waves, a batch every 7 ms, and every 12 | The median of each 0.1 s's slowest free was 62, 67, 65 and 64 ms. No gain |
| Two levels, with a fanout of 10 | 36 / 124, against 34 / 122 |
| Renewing cached checkpoints less | **Adopted.** Hosts were fetching for 61% of the time, 2.5 times the log's own bytes. In one run that median was 66 ms meanwhile, and 60 otherwise. Fetches now fill a third of the time at most, which should gain about 3%. Neither that nor the longer replay after a power loss was timed |
| `-fno-semantic-interposition` for the protocol | Adopted, since `Load::operator+=` and its like showed in the profile as calls. Not timed by itself |

## The rate

Offered 500,000 a second, the slowest of 30 hosts were 0 to 4% idle, and the fastest 49%. The busiest agent had half of its core. Readers, the tunnel and other tenants took the rest.

| Tried, 107 hosts | Taken, in thousands a second |
|---|---|
| The defaults, three runs of two builds | 407, 429 and 411. The second had `max_waves = 32` |
| A pacer's window of 500 ms in place of 200, and no renewals | 492, at 780 / 1,107, in a run of 8 s |
| The same window with a fanout of 10 | 391 |
| The same with 12 hosts under the root and a fanout of 3 | 500 |
| That shape with the usual window, for 60 s | 458 |
| Taking turns every 2 s: 200 ms; a window smoothed over 1 s; 300 ms; 500 ms | 428, 390, 426 and 440 |

Whole runs suggested that every host's stalls shrink the window, and so starve the slowest host. Taking turns showed that to be worth 3% at most, for half as
much wait again. So the window stays. The narrow tree has now gained 10 to 25% in each round, because the slowest host relays less. It is still not the default,
since it more than doubles the root's bytes.

## A host's agent

Eight hosts, each with a writer, ran this release and then 0.5.0. Cells are mean shares of a core in percent, from grouping a profile's symbols. These machines were
slower than the others, and drifted: the kernel's and TLS's shares differ though that code hardly does.

| | 50,000 a second | 0.5.0 | 300,000 | 0.5.0 |
|---|---|---|---|---|
| The classifier | 4.3 | 3.6 | 20.3 | 19.7 |
| The heap and the tracker | 2.1 | 3.1 | 9.9 | 13.3 |
| The protocol and the agent | 3.4 | 2.3 | 4.1 | 4.2 |
| The kernel | 4.5 | 2.7 | 5.7 | 3.7 |
| TLS | 1.4 | 1.0 | 1.3 | 1.3 |
| `malloc`, copies and the rest | 3.1 | 2.1 | 5.1 | 3.7 |

Applying is 1.0 µs a record here, against 1.1. The largest items are `Replacer::prepare`, `LookupStore::replace` and `BlockCache::prefetch_next`. Our guess is that they wait
for page walks, since these machines give `/dev/shm` no huge pages.

**Roofline.** On the 107, a leaf's 10 to 11% is about 4.3 for 170 batches, 1 for its cache, and 5.5 for records. One wakeup, receive and send for each batch would be 1%. The loop's
profile is flat, with no function over 0.4%, and TLS is under 1%. Reaching 7% needs half as many batches and applying at two thirds of its cost. Fewer batches cost a quiet fleet 5 ms.

## Procedures

Three coordinators and six hosts had a million rules, and one host made 50,000 replacements a second. In 272 s none failed, and every reader got right answers.

| Procedure | The fault in its middle | Longest wait |
|---|---|---|
| Three hosts are added | The root loses power, and then one newcomer | 0.75 s |
| A host leaves and is removed | The root is killed | 0.58 s |
| Eleven changes of settings | The root is killed | 0.69 s |
| The heap is raised on every member but the writer's host | A coordinator and a host are killed as they return | 0.56 s |
| From 0.5.0, with no load | A coordinator loses power as it starts, and then a host | Every table was whole, and a waiting host listed all its rules throughout |

A first try at the upgrade was spoilt by its own script, which wrote actions that the checking reader rejects.

**100 newcomers.** Each ran `host add` and started its agent in the same 2 s, and all had joined 4 s after the first began. The p99 of each 2 s was 26 to 109 ms before, with
seven hosts; 96 and 79 while they caught up; and 48 to 140 afterwards. The medians before and after are 35 and 77. So catching up costs little beside being 15 times as many.

## Hosts away

The dead, the cut-off and the slow host were all relays. Their faults were made one after another, and the root named the hosts 0.7 and 0.8 s apart.
So the healthy wait paused for 3.0 s in all. The slow host was then named silent again every 2 to 50 s, and never `slow-host`. The causes were found later, of
[the pause](bugs/failures-add-up-to-one-healthy-wait.md) and of [the silence](bugs/host-on-a-slow-link-named-silent.md).

## The recorded history

Three coordinators and six hosts ran for 175 s, through three partitions and power losses of hosts, of coordinators and of all. Some members came back with old or empty disks.

The first run **breached two of 20 checks**, with no fault in force. Two hosts submitted records of 8 MiB within 10 ms, and each commit took 0.7 s. Small runs shared the second one's batch,
so 48 records were refused as busy, and a `synchronize` took 2.05 s. The root now lets other writers go between large records (a5ff2fa9). With that, the same faults and load held every check, with 1.3 s as
the longest such wait. But the two records then came 0.26 s apart, and a host's own records still wait behind its large one. The form with `--rules` was not run.

## For 1,000 machines

Make a folder with `gracetree init`, and copy it, `bench/fleet` and the programs to every machine. Then run these on each, with its own index:

```sh
bench/fleet/rounds SITE INDEX DATA OUT
bench/fleet/machine SITE INDEX DATA OUT job faults 50000:45 50000:20 50000:280 50000:20 50000:20 50000:35 \
    --table 128MB --sites 3 --set 'reclaim="host"' --outside-faults
```

A round takes 75 s at 110. The phases are calm, failing, away, the root's death, a relay's, and the return. Spare the third machine, which gathers the report, and the writers' hosts,
which `gracetree rules watch` shows. After a power loss, run the same command again. Both have since run [on 500](fleet-on-500-machines.md).

## The figures for c634c323

| 110 machines | Result | 0.5.0 | The floor |
|---|---|---|---|
| Three runs of 15 s, in turn | 32 / 99, 38 / 159, 35 / 116 | 40 / 112, 40 / 149, 34 / 108 | 21 / 66, 21 / 132, 21 / 142 |
| A leaf's agent in those, of a core | 10 to 12% | 10 to 11% | |
| Offered 500,000 a second, for 60, 15 and 10 s | 411,000 taken, at 579 / 1,141 | 390,000, at 470 / 839 | 498,000, at 87 / 902 |

The phases with hosts away are [beside the later ones](fleet-on-500-machines.md#hosts-away).
