# Proofs of death, rescuers, and reports that cannot be lost

## A thread with more than 2,048 robust mutexes

**Problem.** The kernel walks only the newest 2,048 entries of a dead thread's robust list. A thread that carries 3,000
processors, or a program that locks 2,048 robust mutexes of its own after ours, left readers that were never proved dead
if the process was not yet reaped, ran in another pid namespace, or had called `exec`. Every free was held.

| Option | Why not |
|---|---|
| One mutex for each thread, shared by its places | Still hidden by the program's own mutexes |
| A classic `fcntl` lock for each process | Dropped when the process closes any descriptor of the file: a false proof, so an early free |
| An open-file lock on a descriptor that stays open | `closefrom()` drops it under a live reader, and a forked child keeps it |
| **An open-file lock whose file only a mapping refers to,** with `MADV_DONTFORK` | Chosen. It goes exactly when the address space does |

A check first asks for the suspect's lock and then for the checker's own, which shows that the descriptor is still the
segment's. An overlay file system locks one file and maps another, so there the proof is not used. A copied or migrated
segment has no locks, so its readers are dead with no further code.

Left as it is: a finder killed between declaring such a death and marking the mutex leaks that one place. Letting anyone
mark it would let a paused marker hit a successor with the same thread id in another namespace, which frees early.

## Every service place dead

An adopter needs a place, to own the queue that it appends to, and all 1,024 could be dead. Borrowing a processor's place
only moves the problem. Four places are now kept for rescuers, who never claim a free, so a dead one can be cleared by a
thread with no place at all.

## Lost reports

- A crash was declared and then logged, so an adopter killed between the two lost it. Logging first repeats it. The log
  entry is now claimed by one swap and completed by anyone, and the place is not vacated before that. The ring's count is
  the crash counter, so the two cannot disagree.
- Miscounts shared that ring, and a storm of them overwrote it faster than it was read. They have their own, and each
  processor logs at a bounded rate. One counter for each place was rejected: the place may be another's when it is read.
- A reader of the ring stopped at the first unwritten record. It now keeps a list of them and goes on.
- `poll()` before `write()` cannot make standard error safe, since another writer can fill the pipe between the two, and a
  file can hang. The log has a thread that nothing waits for.
- A new thread set its own policy, which it could never do behind a spinning real-time parent on one core. The parent sets it.

## Behind a real-time opener

With no core idle, the stall detector stayed on a `SCHED_FIFO` opener's core, and 25 runs named its stall after 1.05 to 2.0 s. Library threads
now leave that thread's cores out, and 12 runs took 1.04 to 1.07 s. Real-time threads that start later are not known, and need `housekeeping_cores`.
