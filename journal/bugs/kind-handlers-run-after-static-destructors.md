# Handlers ran beside static destructors, and used up their frees

**Found by** a tester of the host library.

**Symptom.** After 20 exits, a tenth of 500,000 frees had had no effect, since their handler wrote to a destroyed stream.

**Cause.** Only closures passed the exit's gate.

**Fix.** Kinds' handlers, the housekeeper's `on_free` and reports' callbacks pass it too. The frees stay queued for a barrier or another process, and the reports go to the log.

**Test.** `tests/cases/host/kind-handlers-run-after-static-destructors`.

**Cost.** Two atomic additions for each handler.
