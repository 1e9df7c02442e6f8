# `rcu_quiescent_state` left a thread offline after brief spells

**Found by** a tester of the host library.

**Symptom.** A qsbr thread that often went offline for a moment, and resumed with `rcu_quiescent_state()`, had 35 of 40 objects freed under it. 0.5.0 and liburcu protect it.

**Cause.** The quick path of `Sections::go_idle` did not zero the countdown, as `end_busy` does. The inlined quiescent state then found nothing due, and never called the library.

**Fix.** The quick path zeroes it.

**Test.** `tests/cases/api/qsbr-quiescent-stays-offline-after-brief-spells`.

**Cost.** One store to a line that the call writes anyway.
