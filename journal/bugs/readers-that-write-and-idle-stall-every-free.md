# When readers also replaced rules, and idled between packets, frees took seconds

**Symptom** With 4,096 paced readers that made half of 50,000 replacements a second, the median from retire to free was 2 to 9 s.
It took many cores to start, and then never ended.

**Cause** Counters around the lane, the turn and their waits, for each 100 ms, showed a trigger and two loops.

- *The trigger.* A processor's first retirement took a queue of its own, which commits 32 KB, and then added up every other queue for
  its allowance under the cap. It did both while it held one of the table's 63 lanes, for 1 to 4 ms on average. The lanes ran out,
  and replacements fell back on the turn.
- *Waiters starved the holder.* Each spun for as long as any holder moved. When a holder lost its core, all of them tried to
  pass it at once, and each that found the desks locked searched the directory for a spare one. That was a third of all time.
- *Each turn was slow.* It waited 0.2 ms for every stuck lane in turn, and slept meanwhile. So it was itself taken for paused.

**Fix** In the order of the measurements, on 32 cores beside compilers:

| Step | p50 | p99 |
|---|---|---|
| 0.5.0 | 8.5 s | 9.6 s |
| Waiters book their looks, 10 µs apart, and one at a time passes a holder (`LockQueue`) | 19 to 138 ms; 1 s in one run of five | 1.4 to 3.1 s |
| `prepare_to_retire` before the lock; allowances from noted room; one wait for all lanes | 29 ms | 490 ms |
| Rare writers share queues, and a writer's first allocations keep no neighbours | 8 to 37 ms | 86 to 199 ms |
| The same machine, with writers of their own | 18 to 34 ms | 147 to 166 ms |

The last step was for the kernel: thousands of threads populated the same new pages, and queued for their locks inside sections.
The last two rows are the compilers' doing: in a busier minute both had a p99 of 0.85 s. `flow-cache.toml` reads at a third of that rate.
Its p99 went from 9 s to 6 ms, and to 9 to 17 ms when a fifth of the replacements need the turn.

**What remains** A change that needs the turn still waits for its holder, and a busy processor then waits in its section. A change
is not a safe point, so it cannot leave. The wait ends after 0.2 ms if the holder is paused.

**Tests** `harness/workloads/flow-cache.toml`, which the seeded fault runs include; `WriterLocks.AWritersFirstChangeTakesItsQueueBeforeItsLaneOrLock`,
`LockQueue.*` and `Queues.ThousandsOfRareWritersShareAFew`.
