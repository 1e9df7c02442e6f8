# A copy that a writer's start overtook opened torn

**Found by** a tester of segments.

**Symptom.** Live blocks were handed out again.

**Cause.** The only evidence of use lay near the file's start.

**Fix.** Uses are counted at both ends of the file; see [segment-copies.md](../segment-copies.md).

**Test.** `tests/cases/host/copy-overtaken-by-a-start-opens-torn`.

**Cost.** Two atomic operations on shared lines when a thread takes or leaves a place.
