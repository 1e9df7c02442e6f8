# A callback's callback left its helper

**Found by** a tester of the clients and connectors.

**Symptom.** The second stage of a free ran on the default helper, beside the first stages.

**Cause.** A helper's thread did not count as having that helper.

**Fix.** It does, as in liburcu.

**Test.** `tests/cases/api/chained-callback-leaves-its-helper`.

**Cost.** None expected.
