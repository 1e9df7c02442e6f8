# The least heap took no insertion

**Found by** a tester of the rule table.

**Symptom.** With 16 MiB, the first insertion was refused for room.

**Cause.** An empty table was charged 8 MiB, which was all the room.

**Fix.** A table counts the spans that it takes, which for an empty one is three; see [room.md](../room.md).

**Test.** `tests/cases/classifier/least-heap-takes-no-insertion`, and `Room.OfTheLeastHeapTakesInsertionsAndLoads`.

**Cost.** None expected.
