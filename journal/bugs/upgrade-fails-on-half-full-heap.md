# An upgrade from 0.3.0 failed on a half-full heap

**Found by** a tester of the operator's tools.

**Symptom.** With 230,000 rules in 64 MiB no agent started, and the advice to run `down` did not help.

**Cause.** The new index grew step by step, two at a time, beside the old buckets.

**Fix.** It is made once, for the count of old rules. If even that does not fit, the message names `down --drop-replicas` and a larger heap,
as does the one for a raised `heap_bytes`.

**Test.** `tests/cases/classifier/upgrade-fails-on-half-full-heap`.

**Cost.** None expected.
