# One mark for a thread of the default domain

liburcu lets a section open anywhere: in a signal handler, and in a wrapper of `malloc`. A processor's guards do not allow that, so the
library must know when it has been entered from inside itself. That knowledge was split: liburcu's layer had a mark, `rcu.hpp` had none,
and each copy of the library had its own idea of whether the thread had joined. Five bugs came from the gaps.

Now the first copy of the library keeps all of a thread's state, and every call sets one mark in it. A region that finds the mark is
an *inner* one:

| The thread has | The inner region is |
|---|---|
| A processor | An interrupt. Those nested in it only count |
| None, since it is making or destroying one | Counted in one word of the process. A wait ends only once it has seen that word at 0, and a deleter that was scheduled while it was not 0 waits in the same way |

The word is shared and names nobody, so it serves only the few sections that run inside those two steps. Using it for a forked child's
reader was rejected for that reason: a stall there would not be named.

The table of calls between copies changed, so its note has a new type. Every object in a process must be built with one release.
