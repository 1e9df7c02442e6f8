# The child of an online thread's `fork()` hung in the program's allocator

**Found by** a tester of the host library, from a lead.

**Symptom.** `fork()` never returned in the child, if the thread was online or in a section and `malloc` had fork handlers. With any allocator the
child began with three threads.

**Cause.** The library's fork handler made a domain and a processor for that section, before the allocator's handler had unlocked.

**Fix.** The section goes on as an unplaced one, which needs no memory, until its end or its next safe point.

**Test.** `tests/cases/api/fork-by-online-thread-deadlocks-in-allocator`. `inherited-section-holds-childs-frees` checks that the section still
protects.

**On the way.** It cannot move to a place at the next call: a grace period looks at the places first and at unplaced sections last, and could miss it
in both.

**Cost.** At first that section was [not named as a stall](forked-reader-stall-never-named.md).
