# Readers of several domains stalled on shared cores

**Found by** the main job, run with no reader kept to a core.

**Symptom.** With 256 readers on each of four hosts, all on the same four cores, healthy readers were named as stalled 231 times in 45 s. A load of
30,000 rules took 39 s, and verdicts came up to 16 s late. With a core for each host there was no report, and the load took under 1 s. Nor was there
with one host and 1,024 unpinned readers. Pinned readers can do it too. No answer was wrong.

**Cause.** Each domain has its own timetable, so the kernel chooses among four readers of a core, by fairness. It holds back one that has run
for long, or has yielded, until the others have caught up. That reader's queue looks deserted, and timers start more: 200 to 700 of 1,024 readers were
runnable. With one domain a nap leaves the core to a late reader, but here the core never comes free.

**Fix.** On a contended core turns are short, nobody yields, and only a few sleepers watch the queue; see [contended-cores.md](../contended-cores.md).

**Test.** `tests/cases/host/readers-of-several-domains-stall-on-shared-cores`, and the long suite `main-job-unpinned-4`.

**On the way.** This is the first attempt. All figures are from single runs of 6 to 12 s on a busy machine. The best attempt had a reader whose turn began over 250 µs after the
last one ended keep that turn and the next three to 0.5 ms. With four domains and no writer, the longest grace period fell from between 0.6 and 3 s to
about 10 ms. Beside agents the pile-up ended only once such a reader also stopped yielding to writers. But readers were still named while their
threads were starting, and once later, and the cost to writers was not measured, so it was left out. These did not help: never moving a reader, not
holding it to its core, and having all domains leave the core free at the same times of the clock. One timetable for all domains would need a file
that belongs to none of them, and is untried.

**Cost.** On such a core there are more switches of threads, and a reader that dies in its turn is passed over after 20 ms, not 1.
