# The fewest timers that still name a stall

**Problem.** An idle domain woke 36 times a second, or 317 with 65,536 places, and each further process added 12. Each process had three timers of
250 ms, and the roll call read every place twice a second, 384 at a wakeup.

**The least rate.** A stall must be named within 2 s even if every other process is stopped. The kernel tells nobody but the parent of a stop, so each
process needs a timer. It can date a section only from its own probe, so it names a stall at most one period after `stall_after`. With 1 s for that, the
period must be under 1 s: **more than one wakeup a second in each process.** So an idle core cannot be left wholly asleep by default, and naming is kept.

| Option | Fate |
|---|---|
| Only an elected process looks | Nobody names its readers when it is stopped |
| The elected process pushes the others' `timerfd`s back, so that they fire only if it stops | No wakeups, but descriptors must pass between unrelated processes and survive `closefrom`, and the leader's work grows with the processes. Not built |
| **One timer a process, the stall detector's, which wakes the other threads when they are needed** | Chosen |

The period is 550 ms, which leaves 450 for a busy machine. A process with a listener, such as an agent that must pass the report to the root, has 350.
A stall is now named after at most 1.55 or 1.35 s, where it was 1.25.

| Change | Wakeups a second that it saves, by its timers |
|---|---|
| The roll call reads only places that have ever been used | 26, or 346 with 65,536 places |
| Only the housekeeper that called the last roll has a timer | 4 in each other process |
| Only one sweeper has a timer, of 2 s | 3.5, and 4 in each other process |
| The detector's period | 2.2 in each process |
| Behind a few long readers, the housekeeper's tick grows to 100 ms, and the waits of closures and callbacks to 200 and 125 | About 250 |

That leaves 4.3 for a domain and 1.95 for each further process, or one more each with a listener. `Night.*` counts them.

**Costs.** After a stall of a second or more, a waiting free can be up to 100 ms later, and a closure 200, unless a barrier asks. A stopped housekeeper's frees
are taken over within a detector's period, where it was 250 ms, if no writer calls meanwhile.

**What is left.** The roll still reads 384 used places at a wakeup, since no patrol may read more than 512. So 4,096 registered processors cost one
thread of the domain 22 wakeups a second.
