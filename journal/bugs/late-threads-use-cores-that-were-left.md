# Threads that start late use the cores that the process was moved off

**Found by** a tester of [the fix for a load's cores](load-builds-on-cores-the-agent-was-moved-off.md). 0.4.0 has neither symptom.

**Symptom.** With no `housekeeping_cores`, after `taskset -a -p`, a large load starts `gracetree-back` on the old cores. After a first `defer`, a `TableBuilder`'s threads are there too. No answer is wrong.

**Cause.** Service threads take the cores that were noted at `open`. A table's threads skip only the cores that every thread has left, and a new service thread brings them back.

**Fix.** One rule for every thread whose cores were not named: it leaves out the cores that neither its starter, the first thread nor a running
service thread may use. The program does not pin service threads, so theirs show a move. `/proc` is no longer read.

**Test.** `tests/cases/classifier/load-backs-memory-on-cores-the-agent-was-moved-off` and `one-closure-brings-builders-back-to-old-cores`.
`Reporting.LateThreads*` checks too that a first thread that pins itself is not taken for a move.

**On the way.** Asking every thread of the process would put the housekeeper on the core of a program that pins its only thread before `open`.
So while no service thread runs, the first takes the cores that the process began with, as in 0.4.0. So does a thread with a real-time starter, and
beside real-time readers the reporting thread still chooses among those cores.

**Cost.** Up to 34 calls of `sched_getaffinity` for each thread that is started.
