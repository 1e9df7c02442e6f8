# Processors that idle briefly stay in the tree

**Problem.** A server idles between requests. Each time, its processor climbed out of the tree and back in: 180 ns, 340 for a guard, and 1,400 with qsbr,
which also blocked signals four times. The floor is one store to leave and one fenced store to return, which is DPDK's 7 ns.

Guards in a tight loop already stayed in the tree, and a waiter evicted them. Busy spells now use the same states, so the safety argument is unchanged.

## When to linger

| Rule | Fate |
|---|---|
| Always | A rare write would sample every processor that had woken since the last: the flat scan |
| If the last pause was short | Needs the clock, which costs more than the section, so it can be judged only on entering the tree |
| If no grace period started in the last pause | Exactly when lingering would have paid, but a wide machine's first write still samples thousands |
| **That, and in a domain of over 128 processors a pause under 50 µs** | Chosen. Such a processor soon reports by itself |

A busy spell that spans over two grace periods ends by leaving, since waiters would sample it in vain meanwhile.

## Who samples

If every reporter sampled its leaf, guards in a tight loop would evict each other at every grace period. So the waiter begins alone. After 24 evictions it starts
a grace period that asks for help, and each processor that reports that one samples up to 16 of the 64 places around it.

## qsbr with no system call

A change of mode marks the thread as inside a call. A handler that lands there and goes online takes a fallback section, as it did inside other calls.
If it returns in another state than it found, the change is made again with signals blocked. Fallback sections share one count, so handlers that overlapped
there without end would hold grace periods up.

## Results

Three runs each, in turn, on 32 quiet vCPUs: 77715f5 against 41896d0. The workloads were cut to 3 or 4 s a phase, and the night's table to 2 GB.

| | Before | After | Aim |
|---|---|---|---|
| A memb section every 10 µs, with the clock; liburcu takes 42 ns | 366, 366, 426 | 50, 62, 50 | liburcu's and 17 |
| Idle and busy in C, ns | 195, 177, 176 | 9.5, 18, 9.6 | 25 |
| The same with qsbr | 1,244, 1,388, 1,461 | 32, 48, 31 | 40 |
| `synchronize_rcu` with 3 qsbr readers | 1,984, 2,301, 2,620 | 964, 797, 844 | liburcu's 1,175, 1,335, 1,133 |
| `wide.toml` by day, p50 / p99 in µs | 66 / 274, 66 / 168, 68 / 227 | 69 / 160, 67 / 139, 70 / 422 | No worse |
| `wide.toml` at night | 11.5 / 182, 11.6 / 76, 11.8 / 125 | 12.0 / 154, 11.8 / 143, 12.0 / 96 | |
| `night.toml` | 6.5 / 762, 6.7 / 344, 6.8 / 811 | 6.7 / 260, 25 / 1,671, 8.3 / 1,393 | |

On a busy machine, lingering by itself took C from 237 to 36 ns, and with signals unblocked took qsbr from 1,295 to 98. Inlining the usual case, and finding one
thread-local variable in place of several, gave 12 and 33. `gracetree-scale-counts 4096` gives 336 samples, 12 writes and 257 readers, within its bounds.

**`night.toml` was worse in two of those runs, and that showed a mistake.** A reader that began a turn counted as lingering, so its first two reports climbed and wiped out
the advice to gather. That is fixed and has a test, but was not timed again on a quiet machine. The wide runs' sweeps were 3% slower. That commit also has
other lookups, so the cause is not known; a report does read one more word of a line that it has.

Under dnsperf, with four threads on two cores of a busy machine and about five reloads a second, thousands of queries a second were:

| | liburcu | gracetree |
|---|---|---|
| gdnsd 3.8.1 | 83, 98, 77 | 96, 82, 87 |
| Knot 3.2.6 | 43, 46, 49 | 44, 50, 52 |
| gdnsd at a3eb4222, in seven rounds of 5 s | 85, 73, 81, 58, 85, 84, 73 | 78, 80, 81, 78, 81, 96, 76 |
| Knot, likewise | 55, 58, 70, 60, 62, 45, 68 | 59, 52, 59, 56, 66, 51, 64 |

In those later rounds no query was lost or failed, and every reload succeeded. Knot's forced reload (`knotc -f`) fails an assertion of its own on either library, so the plain one was used.

**Missed: the night's reads in `wide.toml`,** at 91% against an aim of 96%. Its processors idle for long, so lingering does not apply. The cost is the
[transfers of the busy ones' climbs](wide-reads.md), which only a flat scan avoids.

## The night's median

`night.toml`'s p50 was [0.8 µs worse](measurements-after-the-redesign.md#the-table-that-is-not-on-disk) than in 0.5.0. The two ran again in turn at 12 GB, six times each, with four phases of 1 s. The hypervisor
spoiled most phases' medians. The best were 7.0 µs for 0.5.0 and 7.3 now. The lower quartile, in the phases where it was under 10 µs, had medians of 6.7 and 7.0. So about 0.3 µs is left, which is less than one run differs from the next.

| Guess | Test | Result |
|---|---|---|
| The runner polls every 2 µs, so the median jumps between two teeth of a comb | Every other phase polled at 0.2 µs | No change in either release |
| Sections are longer | Phases with one lookup in a section | The gap stayed |
| The writer's own path is slower | One reader's core and one writer, with profiles | Level: p50 of 2.2 to 2.3 µs in seven runs of eight at 1 GB. At 3 GB either release varied by more than the gap, and no function was steadily slower |

**A gap of that size comes and goes between runs of one program.** With two writers on a core each, one core of readers and 2 GB, p50 was often either 2.2 or about 3.1 µs for a whole run, in both releases.
The writer's own time to the end of its swap was 1.1 µs in the fast state and about 2.0 in the slow one. Its load of the newest number, which the other writer had last raised, took 140 to 160 ns with the clock in five slow runs, and 50 in a sixth that was slow too.
So one cause is how far apart the hypervisor puts the writers' cores, and it is not the only one. Profiles of the two releases had the same stalls, and no change since 0.5.0 was found at fault. Three or six runs could not tell this spread from a regression.

The writer took those lines one after another before its grace period could start. It now fetches them early. The variants took turns every 16 replacements inside one run, on a busy machine:

| Fetched early | Gain by itself, in ns to the end of the swap, where transfers were slow | Fate |
|---|---|---|
| The newest number, the pacing bucket and the completed number, if no free of the writer's waits | 80 to 170 | Kept |
| The nodes above an entrant, as high as its last entry climbed | 120 to 150 | Kept. Fetching them all would make every entrant take the top |
| The writer's lane in the table | 50 to 100 | Kept |
| The old rule, for writing and just after its heap record | None | Dropped |
| The three that were kept | 300 to 370 | |

In the fast state the first two together gained 30 to 40 ns. The releases then ran in turn twelve times each on 32 vCPUs, at 12 GB, with 1 s measured after 0.7 s:

| | p50, µs | Median | Median p99; of the last eight, which were quieter |
|---|---|---|---|
| 0.5.0 | 7.4, 7.4, 6.4, 7.0, 5.9, 7.2, 8.0, 5.9, 7.0, 7.0, 6.8, 6.9 | 7.0 | 123; 89 |
| 67db2728 | 7.0, 6.7, 7.0, 6.8, 6.7, 5.7, 5.4, 6.3, 6.5, 6.8, 6.3, 6.2 | 6.6 | 101; 96 |

So the median is no worse. The lead of 0.4 µs is what the prefetches should give, but it lies inside 0.5.0's range.
