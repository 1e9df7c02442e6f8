# Threads that start late use the cores that the process was moved off (open)

**Found by** a tester of [the fix for a load's cores](bug-load-builds-on-cores-the-agent-was-moved-off.md). 0.4.0 has neither symptom.

**Symptom.** With no `housekeeping_cores`, after `taskset -a -p`, a large load starts `gracetree-back` on the old cores. After a first `defer`, a `TableBuilder`'s threads are there too. No answer is wrong.

**Cause.** Service threads take the cores that were noted at `open`. A table's threads skip only the cores that every thread has left, and a new service thread brings them back.

**Fix.** None yet. Every service thread could skip those cores, but that changes where all of them run, also beside real-time readers, and was not tried.

**Test.** `tests/cases/classifier/load-backs-memory-on-cores-the-agent-was-moved-off` and `one-closure-brings-builders-back-to-old-cores`, which are expected to fail.
