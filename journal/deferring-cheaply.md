# Closures, deferred calls and the first section

Three runs each, in turn, on 32 quiet vCPUs: 77715f5 against 41896d0. A call's time includes its object's `new` and `delete`.

| | Before | After | Aim |
|---|---|---|---|
| `rcu_retire` on each of 4 threads, ns | 1,516, 1,575, 1,567 | 260, 313, 297 | 180 |
| On 1 thread | 338, 273, 364 | 279, 275, 223 | |
| `defer_rcu` with memb, on each of 4 threads | 564, 421, 428 | 149, 134, 160 | liburcu's, 178 on another day |
| On 1 thread | 219, 187, 228 | 145, 177, 191 | 150 |
| On 1 thread with qsbr | 226, 263, 172 | 96, 229, 148 | 150 |
| A process with one section, ms | 27, 27, 27 | 3.9, 3.7, 4.1 | 5 |

liburcu's `defer_rcu` read 510 ns in every run. That is 100 ms for the batch, which looks like its thread's sleep as the caller unregisters, so it is no comparison.

**Closures** shared one mutex, and the worker took another twice for each. Now each thread adds to one of 16 shards, and charges the cap ahead in steps. A worker
claims closures one by one with no lock, so another can still pass a slow one. Each closure keeps its own ticket: one for the round would let a later reader hold it.

**`defer_rcu`** allocated for each call, and pushed it on one list. A thread now fills a run of up to 128 (later 1,024), which the helper seals before its grace period.

**What stops the rest** is the allocator. Over half of a profile of `rcu_retire` is glibc's `malloc` and `free`, since objects are freed on another thread than made them.
crossbeam and liburcu free in the caller. We promise that a deleter never runs inside `retire`, where the caller may hold a lock that the deleter takes.

**The first section** committed 12 MB and had hwloc read 1,167 files. A domain with no heap is anonymous memory, which needs no committing. On up to 64 cores it
orders them by number: each core then has its own subtree anyway. The two were not timed apart.

## A second pass

**Roofline.** A bare queue, with `new` on the callers and `delete` on one other thread, takes 120 to 200 ns for each of four callers. With one caller it takes either 30 to 70 or 160 to 280, from run to run.
The likely cause is whether the hypervisor gives the two threads a common cache: they take glibc's free list from each other at every step. A locked instruction costs about 12 ns here, and a retirement had four on the caller and two on the worker.

On a busy machine, variants took turns 25 times with one caller. These are means of CPU time for one `rcu_retire`, in ns.

| Change | Caller | Worker | Fate |
|---|---|---|---|
| One fence fewer, and finished closures counted by the row | 133 | 95 | Kept. With four callers it took 120 and 61 to 104 and 52 |
| And the worker prefetches the object 16 closures ahead | 120 | 83 | Kept |
| Or a flood gathers for 1 ms, and not 0.1 | 123 | 71 | Kept |
| Both | 110 | 56 | |
| Or emptied vectors go back to the callers | 153 | 111 | Dropped. The callers then write lines that the worker has |

**Several workers.** One worker bounded a process's frees, whatever its deleters cost. Now one that has a backlog stays with its shard's batch, which the pool takes for a slow job, and so another thread comes for the next.
The guess was that this would meet the aim. On 32 vCPUs, nine runs had a median of 285 ns (269 to 343) with it, 300 without, and 298 before this pass. That is no gain, and one caller alone took 244, so the callers are the limit.
Those runs lacked the prefetch and the longer rounds. With deleters of 0.6 µs on three cores it took 2,760 ns to 1,890, so it was kept.

Claiming a row of closures with one swap would save 12 ns more, but a slow closure would then delay the rest of its row.

**`defer_rcu`** on one thread, in ns, in nine runs on 32 vCPUs:

| Variant | Median | Range |
|---|---|---|
| As it was | 165 | 63 to 247 |
| The helper prefetches each argument | 135 | 118 to 203 |
| Runs of 1,024 | 242 | 152 to 262 |
| **Both** | 129 | 105 to 161 |
| The prefetch, and runs of 8,192 | 164 | 95 to 220 |

With four threads, both took 182 to 151.

## A third pass

In a profile of one caller, glibc's allocator had about 45% of the caller's time, and the shard's mutex 19%. Variants took turns 31 times on a busy machine. These are the caller's median CPU times in ns, in each of two or three such runs.

| Change | Before | After | Fate |
|---|---|---|---|
| The caller prefetches its vector 16 closures ahead | 145, 148, 148 | 136, 144, 138 | Kept |
| A lock that a plain store releases, in place of the mutex | The same | 137, 139, 136 | Kept |
| Both | The same | 121, 127, 130 | With 24 callers on three cores, which share shards, 160 became 119 |
| The caller reserves half as much again as the last round took | 145, 145 | 139, 134 | Dropped. Wall time rose in one run and fell in the other |
| The worker reserves that for it | The same | 182, 168 | Dropped |

At 67db2728 on 32 vCPUs, four callers took 242, 231, 241, 235, 228, 209, 221, 221 and 203 ns, and one took 172, 108, 126, 122, 142, 110, 122, 161 and 123. **The median of 228 misses 180.** The older code did not run
beside these, so only the 20 ns above are known to be the change's. What is left is mostly the bare queue's 120 to 200.

## A fourth pass

The profile showed `malloc_consolidate` and page faults on the callers: each grew a new vector in each round, and a worker freed it. The second pass had dropped reuse, but it had
one caller and no prefetch of the vector. [Variants](../experiments/retire_helpers/variants.patch) took turns nine times on 32 vCPUs. These are medians in ns, with the range for four callers.

| Variant | One caller | Each of four | Fate |
|---|---|---|---|
| As it was | 143 | 225 (222 to 249) | |
| **In a flood, emptied vectors go back to the callers** | 133 | 200 (194 to 218) | Kept. They are freed when the flood ends |
| Another worker comes at once, and not after 2 ms, if 8,192 due closures have none | 125 | 222 (215 to 243) | Dropped |
| The same, from 1,024 | 152 | 230 (214 to 259) | Dropped |
| Reuse, and another worker from 8,192 | 148 | 192 (178 to 209) | Dropped: the ranges overlap, and it starts threads far more often |
| No fence before the shard's lock, as a bound | 147 | 239 (219 to 262) | No gain |
| All three | 167 | 193 (178 to 200) | |

The guess that one worker bounds four callers was wrong again. **200 still misses 180,** and so does every variant. It is at the top of the bare queue's range.

At f3bf22cd, on another such machine and interleaved with other cases, four callers took 272, 253, 230, 250, 212, 230, 213, 262 and 229 ns, and one had a median of 164. The older code did not run beside these.
