# liburcu's interface as a layer over the default domain

**Problem.** Most programs that use RCU in user space are written for liburcu, and each needed a shim of its own. The
obvious shim sends `call_rcu` to `gracetree_call`. But a domain's closures run on several threads, can be refused, and
may not wait for a grace period, and liburcu's programs rely on the opposite of all three.

## Choices

These were settled on behaviour.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who runs callbacks | A thread of the layer's, which takes the queue, waits for a grace period and runs what it took | Closures with an ordering stage behind them: that needs the same thread, and an allocation for each call |
| Names | Declared with `__asm__` labels, from one macro for every flavour | Exporting liburcu's symbols: a build that still links `-lurcu` could take some calls from each library, and free early |
| Library | The shared `libgracetree` | A static one: each shared object of a program would have its own queue, and `rcu_barrier` would miss the others |
| Flavours | One domain, shared with `rcu.hpp` | One each: `GRACETREE_DOMAIN` could name only one. The price is that an online qsbr thread cannot use another flavour's wait; it is stopped with a message, since treating the wait as a quiescent state would free what it holds |
| A name that is taken | `NAME.PID` | Sharing the domain: children inherit the variable, and an online parent in `waitpid` would block its child's grace period for ever |
| ThreadSanitizer | Weak calls of `__tsan_acquire` and `__tsan_release` in the tracker itself. With the sanitizer present, a bit of the processor's `detour` sends each section's end through the library, so readers' fast paths have no new test | Notes in the default domain's calls, the first form: it left out every other domain, and slots. One address for each domain: two mappings of one domain would not agree on it |
| valgrind | At exit, the default domain's threads are joined if nothing is pending, and a later use starts them again | A suppression file, the first form: users had to know of it. Joining always: a stalled reader would block the exit. Joining for good: a later destructor's `rcu_barrier` would hang |
| Helpers | A queue and a thread each, in a list that only grows; a freed one drains, ends its thread and is used again | One queue under many names, the first form: a slow callback delayed a helper that was made to avoid it. Deleting a freed helper: `call_rcu` would need a section around its choice |
| Pending callbacks in `status` | Each housekeeper publishes its process's count in its own record | A shared counter: a contended line on every `call_rcu`, and wrong for good after a crash |

## The read side

The first timing showed the layer costing more than the section. Each call went through the shared library's linkage table and
looked up thread-local storage up to three times. Nanoseconds for a section, median and range of five alternating runs, by
[the manual's method](earlier-figures.md#each-interface-beside-liburcu):

| | Calls (42e7193) | Inlined (34f89dc) | liburcu |
|---|---|---|---|
| qsbr | 11.4 (10.1 to 15.9) | 2.4 (1.9 to 3.0) | 1.3 |
| memb | 22.7 (22.3 to 34.8) | 6.4 (6.3 to 10.1) | 3.7 |

The inlined form shares `watch.h` with the C interface. What it adds to `rcu.hpp`'s 3.9 ns is the mark and the count that let a
signal handler read. Two other ways were not built. Initial-exec thread-local storage would save only the look-ups, and can make
`dlopen` fail. `membarrier` would remove the atomic operation, but interrupts every running reader for each grace period.

The widest gap left is `defer_rcu`, which allocates an entry that another thread frees. A ring for each thread should close it;
it was not tried.

## What failed

- The callback thread was first a service thread, which the tracker forbids to wait. It is now started by one, and
  inherits its cores and scheduling.
- Threads that made the named domain together could find each other's file before it was marked, and fall back to
  `NAME.PID`. A lock that a `fork()` frees now orders them.
- A restart often lost its name too: the earlier file stayed locked for a further 11 to 35 ms in 11 of 19 restarts. The
  name is now also taken over when its process is gone.

## Checked by hand

Built from Debian 12's sources against an installed tree, with no change to them: liburcu 0.13.2's `urcutorture`,
`test_urcu_fork` and `test_urcu_hash`, and Knot DNS 3.2.6, configured with `liburcu_CFLAGS` and `liburcu_LIBS` from
`pkg-config gracetree-urcu`. At fbc8aba, the torture test passed 60 runs (five flavours, four modes, three layouts of helpers, two readers).
Knot passed its 6,500
unit tests, with one file skipped for want of SoftHSM. On loopback it gave the new answer after each of 100 zone reloads and
answered all of 500 other queries, and `gracetree status` named a worker that a debugger had stopped in its section.
With `zone-reload --force` and a changed file, Knot fails an assertion of its own in `zone_reload_modules`; it did so on liburcu too,
in three runs of three.
