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

**`defer_rcu`** allocated for each call, and pushed it on one list. A thread now fills a run of up to 128, which the helper seals before its grace period.

**What stops the rest** is the allocator. Over half of a profile of `rcu_retire` is glibc's `malloc` and `free`, since objects are freed on another thread than made them.
crossbeam and liburcu free in the caller. We promise that a deleter never runs inside `retire`, where the caller may hold a lock that the deleter takes.

**The first section** committed 12 MB and had hwloc read 1,167 files. A domain with no heap is anonymous memory, which needs no committing. On up to 64 cores it
orders them by number: each core then has its own subtree anyway. The two were not timed apart.
