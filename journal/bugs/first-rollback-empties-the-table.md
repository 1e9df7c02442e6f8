# A rollback after a table's first load emptied it

**Found by** a tester who used the commands as an operator would.

**Symptom.** `rules rollback` on a table with one load, as every restored table has, discarded all its rules and later edits, and exited with 0.
`rules load` guards the same result with `--allow-empty`.

**Cause.** Nothing looked at what the rollback would leave. Only the image knows that, together with the time at which the rollback is logged,
since expired rules are left out.

| Option | Why or why not |
|---|---|
| A new condition, judged at the switch | A replica of 0.7.0 would give another verdict, so it could not start before `upgrade finish` |
| The client remembers whether the table was empty before the last load | A host that restored a checkpoint does not know, and expiries are missed |
| The origin fetches and reads the image before it logs the load | It is exact, but the fetch would come before every other member's, and it needs a new frame between loader and agent |
| **Members decline to build it** | The root already aborts a load that a member cannot build, and logs no switch until enough coordinators have built it |

**Fix.** The header asks for this in a field that no verdict reads, so 0.7.0 takes the header too, and no stored record changes its verdict.
A member that finds no rule in the image, or none that has not expired, throws from `stage()`.

**What is left.** While two coordinators still run 0.7.0, the refusal rests on the members that are newer, of which the caller's host is one. The root waits
for that host unless it takes many seconds longer than the others. A program that is linked with 0.7.0's library does not ask.

**Test.** `tests/cases/classifier/first-rollback-empties-the-table`.
