# The longest timeout expired at once

**Found by** a tester of the classifier's clients.

**Symptom.** With `milliseconds::max()`, `list()` and `status()` failed at once, with false causes.

**Cause.** Adding it to the time overflowed.

**Fix.** Sessions, rule clients, local listings and loads bound it by `kForever` as they begin.

**Test.** `tests/cases/classifier/longest-timeout-expires-at-once`.

**Cost.** None expected.
