# How `<gracetree/rcu.hpp>` and the C interface sit on the tracker

**Problem.** The C++26 interface has no registration, no safe points and no way to refuse a retirement. The tracker has
all three. Both it and the C interface had to be layers, with no second tracker behind them.

## A region is a guard

| Option | Section | Synchronize, 8 readers | Outcome |
|---|---|---|---|
| A processor for each thread, made at its first `lock()`; a region is a guard | 18 ns | 1.3 µs | Chosen |
| Plain stores on the read side, and `membarrier` on the write side | 1.4 ns | 69 to 279 µs | Not built; these are liburcu memb's and bp's figures |

The second is thirteen times faster to read, and that gap stands. It interrupts every running thread of the process,
those outside any region included, which promise 3 forbids. A hot loop should use safe points, at 0.9 ns. Method and the
other figures are in docs/migrating.md.

A first timing, on a machine with far more runnable threads than cores, had liburcu qsbr's synchronize at 73 µs against
our 1.6 µs. With cores to spare it is 1.9 µs, so that lead was the load's doing.

## The default domain holds 16,384 threads

The first version asked for the tracker's limit of 65,536, on the guess that unused places cost only address space. They
do not: a domain takes about 1.2 KB for each at creation, so that a full `/dev/shm` is an error and never a fault. The
first `lock()` took 72 ms and 82 MB. A quarter of that was chosen. Taking the memory as threads join would remove the limit.

## No cap

`rcu_obj_base::retire` is `noexcept` and returns nothing, so the only way to bound memory is to block the caller. That
deadlocks when a reader waits for a lock that the caller holds, as in folly's issue 1211. Retirements are therefore never
held or refused here, and a stalled reader is named on standard error. `gracetree_call` keeps the cap.

## Thread exit and fork

A `thread_local` processor would be destroyed before other thread-local objects whose destructors may still read. A
pthread key's destructor runs after all of those, so the processor lives there. The domain is never destroyed, for the
same reason with statics. That exposed a fault that no other user of the tracker had: a surplus callback thread was joined
only when its pool was destroyed, which ThreadSanitizer reported as a leak.

A test that forks with callbacks pending hung in its first run under AddressSanitizer. The child was inside the
sanitizer's allocator, on a lock that a parent's thread had held across `fork()`. Tests now hold the runtime's locks across
it (tests/adopt/asan_fork.cpp). Leaving forking tests out of that build would have dropped most crash tests from it.

## The C safe point reads the processor's own words

Copying the watched words into the C handle would save one load, but the copy could go stale whenever the tracker moves a
processor to another leaf, and a stale copy skips safe points. The handle points at the words instead; `static_assert`s tie
the two layouts together. The section costs 0.9 ns against liburcu qsbr's 0.7.
