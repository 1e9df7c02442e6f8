# A paused adopter left a published block a draft

**Found by** a tester of frees and the heap.

**Symptom.** `free_now` refused the block a grace period after it was unlinked, and it leaked.

**Cause.** The adopter ended the dead writer's section before it made the drafts live.

**Fix.** It makes them live first.

**Test.** `tests/cases/host/paused-adopter-leaves-published-block-a-draft`.

**Cost.** None expected.
