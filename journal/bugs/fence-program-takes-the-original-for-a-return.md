# The fencing program was run for a clone once the original answered again

**Found by** a tester of the fixes, before any release had them.

**Symptom.** A change was in force under the clone's reader.

**Cause.** Nothing asked which of the two incarnations had joined first.

**Fix.** A shared name is chosen only while a later incarnation answers.

**Test.** `tests/cases/members/fence-program-takes-the-original-for-a-return`.

**Cost.** None.
