# Opening the last release's segment

A named segment outlives its processes, with its heap and accepted frees. Batches needed 64 draft records in each actor, which
moved every array after the actors, and so every `Ref`. The first version of that change refused old segments.

| Option | Verdict |
|---|---|
| Copy into a new file | Needs the table's memory twice, and the heap must keep its offset anyway |
| Keep 16 records in the actor and put the rest elsewhere | A branch in every allocation, and the actor could never change again |
| **Put the new actors after the heap, and leave the old ones' place as a hole** | Chosen. The upgrade only reads the old records, so one store of the version commits it |

The pool of queues had to keep its size too. So a writer's heap frees rotate through whichever of its four queues no kind
uses, and not through four more.

The upgrade takes the file's lock alone, which fails while any old process is attached. That left a race: an old program checks
the version before it takes its lock and not afterwards, so one that was between the two attached all the same. We first
thought that only a new file would stop it. But such a program has the file open, and the kernel grants a write lease only
to a file's sole opener. The version is now stored under a lease.
