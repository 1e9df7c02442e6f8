# An entry that waited at the door returned with no section

**Found by** a tester of the tree and the read side.

**Symptom.** Blocks were freed under `busy()`, a guard or an interrupt, if the door opened and closed again quickly.

**Cause.** `Door::wait` read the word again for its result, so it could fail with no limit, and callers with no limit ignored the
result.

**Fix.** The wait is true once it has seen the door open. `Sections::hold` returns nothing and loops until it has a section;
`try_hold` is `[[nodiscard]]`, and timed entries keep one deadline.

**Test.** `tests/cases/host/early-free-after-door-opens-and-closes`, `Door.AWaitEndsOnlyWithAnOpeningOrItsLimit` and
`models/door.pml`.

**Cost.** None expected.
