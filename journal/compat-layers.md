# How `<gracetree/rcu.hpp>` and the C interface sit on the tracker

**Problem.** The C++26 interface has no registration, no safe points and no way to refuse a retirement. The tracker has
all three. Both it and the C interface had to be layers, with no second tracker behind them.

## A region is a guard

| Option | Section | Synchronize, 8 readers | Outcome |
|---|---|---|---|
| A processor for each thread, made at its first `lock()`; a region is a guard | 18 ns | 1.3 µs | Chosen |
| Plain stores on the read side, and `membarrier` on the write side | 1.4 ns | 69 to 279 µs | Not built; these are liburcu memb's and bp's figures |

The second is thirteen times faster to read, and that gap stands. It interrupts every running thread of the process,
those outside any region included, which promise 3 forbids. A hot loop should use safe points, at 0.9 ns. These
figures came from a loaded machine. docs/reference/migrating.md has those of an idle one with a slower processor, where the gap is tenfold.

A first timing, on a machine with far more runnable threads than cores, had liburcu qsbr's synchronize at 73 µs against
our 1.6 µs. With cores to spare it is 1.9 µs, so that lead was the load's doing.

### Where a guard's time goes

Best of 15 loops of two million sections on one core, on a busy AMD EPYC of family 26; the best of three such runs.

| Build | `lock` and `unlock` |
|---|---|
| As shipped | 17.4 ns |
| The core's number read inline from the restartable-sequence area, in place of two `sched_getcpu` calls | 16.3 ns |
| Taking and leaving the seat inlined into `lock` and `unlock` | 15.1 ns |
| Both | 13.7 ns |
| Only an uncontended compare-and-swap and a store | 6.0 ns |

`perf` puts 36% of the time on the one compare-and-swap, and under 1 ns in the layer itself. We had guessed that the gap to
liburcu was call overhead. It is mostly the fence, which no design avoids unless the writer can force one on the reader:
leaving a thread seated between regions needs a way to evict it when it sleeps, and its "inside" flag may still be in its
store buffer. Waiting "long enough" for that store is a timeout passing a reader. The fair peer is liburcu's mb flavour, which
also interrupts nobody, and takes 2.5 to 4 times as long as we do, by the processor. The 3.7 ns were not taken: they need glibc's private thread
layout and one translation unit for the tree and the sections.

## Any number of threads

The first version asked for the tracker's limit of 65,536, on the guess that unused places cost only address space. They
do not: a domain takes about 1.2 KB for each at creation, so that a full `/dev/shm` is an error and never a fault. The
first `lock()` took 72 ms and 82 MB. The second asked for 16,384, took 21 MB, and ended the program at one thread more.

| Option | Outcome |
|---|---|
| Commit a domain's places as threads join | Every scan and roll call would need a bound, and the limit would stay at 65,536 |
| Threads past the limit take a place for each region | Still a limit, on open regions |
| Add a larger domain when all are full | Chosen: 7 MB at first (11 once places had grown to 2 KB), no limit, and no change to the tracker |

The price is one more fence in each retirement, and a second grace period for programs that pass 4,096 threads. The fence is lost
in the noise: five runs in turn gave a median of 385 ns a retirement before (224 to 500), and 351 ns after (170 to 517).

## A cap that slows and never refuses

`rcu_obj_base::retire` is `noexcept` and returns nothing, so the only way to bound memory is to block the caller. That
deadlocks when a reader waits for a lock that the caller holds, as in folly's issue 1211, so the first version had no cap.
Then one stalled reader, or deleters slower than the writers, meant running out of memory.

A bounded wait gives both: past the cap the object is accepted, and the thread waits for the deleters for up to 1 s. Behind
a stalled reader memory grows by one object, or one region's objects, a second for each writer, and the deadlock becomes a
second's delay. A thread inside a region would wait for itself, so it waits when the region ends.

The first version looked only at the newest domain's cap. That domain merely hands deleters on, so past 4,096 threads slow
deleters held nobody. It showed on the emulated Arm machine, the first place where the crowd's test and the cap's ran in one
process.

## Thread exit and fork

A `thread_local` processor would be destroyed before other thread-local objects whose destructors may still read. A
pthread key's destructor runs after all of those, so the processor lives there. The domain is never destroyed, for the
same reason with statics. That exposed a fault that no other user of the tracker had: a surplus callback thread was joined
only when its pool was destroyed, which ThreadSanitizer reported as a leak.

A test that forks with callbacks pending hung in its first run under AddressSanitizer. The child was inside the
sanitizer's allocator, on a lock that a parent's thread had held across `fork()`. Tests now hold the runtime's locks across
it (tests/asan_fork.cpp). Leaving forking tests out of that build would have dropped most crash tests from it.

## The C safe point reads the processor's own words

Copying the watched words into the C handle would save one load, but the copy could go stale whenever the tracker moves a
processor to another leaf, and a stale copy skips safe points. The handle points at the words instead; `static_assert`s tie
the two layouts together. The section costs 0.9 ns against liburcu qsbr's 0.7.
