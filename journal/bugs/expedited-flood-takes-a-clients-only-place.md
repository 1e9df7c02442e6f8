# Expedited calls took a client's only place

**Found by** A tester of overload.

**Symptom** With `max_in_flight = 1`, a flood of them had every normal `synchronize` refused.

**Cause** Half of one place was rounded up.

**Fix** An expedited call only borrows a single place: one other request is taken beside it.

**Test** `tests/cases/members/expedited-flood-takes-a-clients-only-place`.

**On the way** Rounding down would refuse all of such a client's expedited calls.

**Cost** None expected.
