# A change was quadratic in the edits of one rule

**Symptom.** In a table of one's own, a change that replaced one rule 8,192 times held its section for 0.8 s.

**Cause.** Each edit linked a version, and each search passed all the earlier ones.

**Fix.** A version that its own change ends leaves the index at once. No lookup could see it, so it enters neither the ring nor the trail. The change takes 7 ms.
At first that left out changes with a gate. Only a replica must wait, since its frees may be queued behind the change.

**Test.** `tests/cases/classifier/own-table-change-of-one-rule-is-quadratic`.
