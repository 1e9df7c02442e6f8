# The library undoes an operator's pin of a reader that takes turns (open)

**Found by** a tester of the host library.

**Symptom.** After `taskset -apc 0` on 40 readers of two cores, 19 gave themselves both cores back.

**Cause.** A reader is held to the core of its turn while it sleeps, and takes its cores back if it still has just that one. A pin to that very core
looks the same.

**Fix.** None. Move running readers with a cpuset, or pin them before they go busy.

**Test.** `tests/cases/host/pinning-of-a-sleeping-reader-is-undone`, marked as open.

**On the way.** The kernel gives back only the mask, and not who set it. Without the hold, it neither spreads sleepers nor wakes
them where they slept, which turns depend on.

A trial held a reader only while it moved to the core of its turn, before its sleep or after. With 1,024 readers on four busy cores, grace periods
and the read rate were the same in two runs, and moves were rare. That would shrink the window from a whole sleep to a move, but not close it. It
was not tried with idle cores, beside other programs or on Linux 6.1, and was left out.

Comparing a service thread's cores before and after the sleep would show most moves of the whole process, but no pin of one reader. And an operator
who pinned only that thread would leave the sleepers held for good. It was not built.

**Cost.** None.
