# `Table::in_order` held every free for longer with `housekeeping_cores`

**Found by** a tester of recent fixes. A regression of the fix for `table-threads-take-the-callers-signals`; no release has it.

**Symptom.** With 10 million rules and one housekeeping core of four, the section around `in_order` lasted 2.1 s against 0.8 s, and was reported as a stall.

**Cause.** Its threads were confined to the housekeeping cores, while the caller waited for them in its section.

**Fix.** They have the caller's cores, as in 0.4.0. They still take no signals and are not real-time.

**Test.** `tests/cases/classifier/in-order-holds-frees-longer-on-housekeeping-cores`, which looks at the threads' cores and not at the time.

**Cost.** An agent sorts for a checkpoint on all of its cores again.
