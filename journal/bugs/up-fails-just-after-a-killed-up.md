# `up` failed just after a killed `up`

**Symptom.** `up` was killed just after it had started its agents. A second `up` then said that a member had stopped, though the cluster came up.

**Cause.** An agent of the first had not yet locked its folder, so the second started another, which lost the race for the lock and ended.

**Fix.** An agent that ends is a failure only if nobody holds its folder.

**Test.** `tests/cases/operator/up-fails-just-after-a-killed-up`.
