# liburcu's interface as a layer over the default domain

**Problem.** Most programs that use RCU in user space are written for liburcu, and each needed a shim of its own. The
obvious shim sends `call_rcu` to `gracetree_call`. But a domain's closures run on several threads, can be refused, and
may not wait for a grace period, and liburcu's programs rely on the opposite of all three.

## Choices

None of these was timed; they were settled on behaviour.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who runs callbacks | A thread of the layer's, which takes the queue, waits for a grace period and runs what it took | Closures with an ordering stage behind them: that needs the same thread, and an allocation for each call |
| Names | Declared with `__asm__` labels, from one macro for every flavour | Exporting liburcu's symbols: a build that still links `-lurcu` could take some calls from each library, and free early |
| Library | The shared `libgracetree` | A static one: each shared object of a program would have its own queue, and `rcu_barrier` would miss the others |
| Flavours | One domain, shared with `rcu.hpp` | One each: `GRACETREE_DOMAIN` could name only one. The price is that an online qsbr thread cannot use another flavour's wait; it is stopped with a message, since treating the wait as a quiescent state would free what it holds |
| A name that is taken | `NAME.PID` | Sharing the domain: children inherit the variable, and an online parent in `waitpid` would block its child's grace period for ever |
| ThreadSanitizer | Weak calls of `__tsan_acquire` and `__tsan_release`; with the sanitizer present, regions take the path through the library | Notes in the inlined calls: a second build of the headers, for no gain |
| valgrind | A suppression for the threads' 320 bytes | Joining the threads at exit: static destructors and surviving threads may still use the domain, and a stalled reader would block the exit |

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
`pkg-config gracetree-urcu`. The torture test passed 30 runs (five flavours, six modes, two readers). Knot passed its 6,500
unit tests, with one file skipped for want of SoftHSM. On loopback it gave the new answer after each of 100 zone reloads and
answered all of 500 other queries, and `gracetree status` named a worker that was put to sleep in its section.
