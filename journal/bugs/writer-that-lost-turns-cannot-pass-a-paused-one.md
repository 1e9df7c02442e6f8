# A writer that had lost turns could not pass a paused one

**Found by** a tester of the core.

**Symptom.** Each change in a read section gave `timed_out` while another writer was paused, though that one did not use `keep_old`.

**Cause.** A writer waits twice as long before taking a turn for each that it has lost in a row, up to 0.8 s. In a section it gives up after 200 or 50 ms, and only
a turn resets the count.

**Fix.** That wait is at most half of the writer's patience.

**Test.** The case `classifier/writer-that-lost-turns-cannot-pass-a-paused-one`.

**Cost.** Slow rivals in sections back off to 0.1 s, and no further.
