# Giving the peers their best set-up

**Problem.** A peer as its documentation shows it loses by a thousandfold on the main job, for reasons that have nothing
to do with its grace periods. Beating that proves little.

| Handicap | What the benchmark does about it |
|---|---|
| Readers preempted inside sections | `--readers yield` and `tuned`, for every peer |
| `call_rcu` batches for 10 ms | `urcu-qsbr-own`: our own reclaimer thread over the same library |
| A reclaimer thread pays for each sleep, while gracetree's writers collect their own frees | `dpdk-inline` and `ck` collect in the same writer loop, on the same schedule |
| Scattered reader records | DPDK's and ck's are contiguous, on huge pages |
| A heap allocation for each ck callback | A free list for each writer |
| Crash safety and shared memory | Peers run in one process, and are not charged for the swap |

Peers' quiescent states are inlined and not timed, while gracetree's slow path is, so the CPU figures lean their way.

**DPDK frees early.** The first run of `dpdk-poll` under the external checker, with idle churn, had one violation in
20 million reads: a section open from event 53,689 to 56,200, across the free of what was retired at 53,690. The first
suspect was the checker. The cause is in `rte_rcu_qsbr_check` (22.11.11), which caches the lowest counter that a pass
saw, with no cap at the token as it was when the pass began:

1. The pass finds reader 0 offline.
2. Reader 0 comes online at token 2. A writer starts token 3, and reader 100 reports it.
3. The pass reads reader 100, and caches 3. A check of token 3 now succeeds, with reader 0 still at 2.

Stopping a pass between the two readers with a page fault reproduces it every time. It is the mistake that the
`WITHOUT_NUMBER_FIRST` mutation plants in our own model. DPDK is benchmarked as shipped, so a `yield` or `tuned` run of
it can report a violation.

`dpdk-sharing` met the same fault in its test, with 4 violations on a loaded machine. The test relies on plain readers staying online, but this
peer's went offline for each pause in every mode, and pauses come only when cores are contested. Its plain readers now pause online. The
benchmarks use `tuned`, which is unchanged.

On three crowded cores, `dpdk-spin/tuned` had wrong answers in 8 runs of 16. Between them ran a variant that never uses the cached counter, with none in 16.
