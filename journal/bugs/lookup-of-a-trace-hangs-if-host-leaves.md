# `rules lookup` hung if its host left

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** A lookup of a long trace said nothing, whatever `--timeout`, from when its host left until it joined again.

**Cause.** A plain `Guard` waits at a closed door.

**Fix.** Lookups open their sections as listings do, with the timeout, and exit with 1.

**Test.** The case `classifier/lookup-of-a-trace-hangs-if-host-leaves`.

**Cost.** None.
