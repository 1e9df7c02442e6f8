# A thread's first RCU call still aborted if `malloc` failed while it read the clock's offset

**Found by** a reader of [the earlier fix](first-use-aborts-when-malloc-cannot-grow.md), as a lead.

**Symptom.** `rcu_register_thread` aborted at 2 of the first use's 88 allocations.

**Cause.** `learn_clock_offset` allocates, and was `noexcept`.

**Fix.** It throws, as the rest of a domain's opening does, and the thread reads in fallback sections.

**Test.** The case of this name, which fails each of the calling thread's allocations in turn.

**Cost.** None.
