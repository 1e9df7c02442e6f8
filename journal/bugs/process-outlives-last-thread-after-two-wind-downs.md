# A process outlived its last thread if two wind-downs raced

**Found by** a tester of the host library.

**Symptom.** In 1% to 10% of runs only the library's threads were left, with every signal blocked.

**Cause.** One wind-down started the threads again for a newcomer, while that newcomer ended and its own wind-down found them not yet running.

**Fix.** [One thread does all wind-downs](wind-down-threads-pile-up.md), and looks again for each request.

**Test.** `tests/cases/api/process-outlives-last-thread-after-two-wind-downs`.

**Cost.** None expected.
