# Readers of several domains stall on shared cores

**Open.** **Found by** the main job, run with no reader kept to a core.

**Symptom.** With 256 readers on each of four hosts, all on the same four cores, healthy readers were named as stalled 231 times in 45 s.
A load of 30,000 rules took 39 s, and verdicts came up to 16 s late. With a core for each host there was no report, and the load took under 1 s.
One host with 1,024 unpinned readers had no report either. No answer was wrong.

**Cause.** Not isolated. Each domain keeps its own timetable for a core, so four readers can hold a turn on it at once.

**Test.** `tests/cases/host/readers-of-several-domains-stall-on-shared-cores`, and the long suite `main-job-unpinned-4`, which fails.
