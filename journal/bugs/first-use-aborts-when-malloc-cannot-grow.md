# A thread's first RCU call aborted if `malloc` failed

**Found by** the developer of [the fix for a low `ulimit -l`](first-use-aborts-with-64-kib-to-lock.md).

**Symptom.** After `mlockall`, a program that had used up its heap ended in `rcu_register_thread`. liburcu needs no memory to read and wait.

**Cause.** The first call allocates a processor, and perhaps the default domain, and has no way to fail.

**Fix.** Such a thread reads in fallback sections, as the child of a `fork()` does, and a wait needs no domain. Those sections are counted in two phases, so readers that overlap cannot starve a wait.
The thread tries for a processor again in its next wait. One that never reads in signal handlers also tries at each region.

**Test.** The case of this name. It also checks that waits outlast such readers, with five amounts of memory left, and after memory has returned.

**Cost.** Each such section makes several system calls. Deleters of `<gracetree/rcu.hpp>` wait for a moment with none open. `call_rcu`, `rcu_barrier` and `rcu_retire` still need memory.
