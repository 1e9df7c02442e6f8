# Open: violations in one overloaded cluster run

At 70156c6 we ran `cluster.toml` under new seeds, several at once on one 32-core machine, with every read checked.

| Runs at once | Seeds | Result |
|---|---|---|
| 3 | 301 to 306 | All passed |
| 4 | 307 to 310 | All failed on late or false reports, or on the rate. **308 also counted 27,107 violations.** Its frees each ran once |
| 5 | 307 to 310, with 308 twice | Four failed on timing, with no violation. One did not end within 70 s |
| 4 | 307 to 310 | All failed on timing, with no violation |

Overload may cost time, but never a right answer, so the violations must be explained. We printed only the first two failures
of that run and kept no logs, so we do not know which check counted them: a host's checker, its readers, or the director's
test for a skipped host. The run accepted 1.46 million replacements where others accepted 1.75, so something was held for seconds.

Places to look, none of them examined:
- The wipe at 20 s, whose fence is true only if every process of that host is dead by then.
- The tests for skips, which compare times that the director passes on.
- Runs on one machine meeting on a port while a member is down.
- What is new since 8e7dd89: batched replacements, and a replica freeing on the thread that applies.

To reproduce it, loop four runs at once with `--json --keep DIR`, and keep the whole report.
