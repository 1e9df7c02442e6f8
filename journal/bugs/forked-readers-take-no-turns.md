# Workers forked by a busy thread took no turns

**Found by** a tester of the tree and the read side.

**Symptom.** Frees waited for seconds, and healthy readers were named.

**Cause.** The child inherited three counts of its thread's busy processors, so it seemed always to be in a section.

**Fix.** There is one count, which a fork handler clears. The handler also gives the child back the thread's own scheduling
policy.

**Test.** `tests/cases/host/forked-readers-take-no-turns`.

**Cost.** None expected.
