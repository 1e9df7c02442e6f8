# A root whose clock was behind could use a ticket again

**Found by** A reader of the code.

**Symptom** After the coordinators were put back from a copy, with their clock, a new handler got the ticket of a lost
one, with `maybe_ran` false.

**Cause** Only the wall clock kept the two logs' positions apart.

**Fix** Every host and keeper tells the root where its replica or cache ends. The root keeps the furthest such position
in the store's head, and skips past it before its next handler.

[Opaque tickets](position-handler-ticket-repeats.md) have since replaced that fix.

**Test** `ProtocolTickets.AreNotUsedAgainAfterTheStoreIsPutBack`.

**On the way** If every machine's disk and the clock all go back together, nothing is left that knows of the lost log,
so no fix can be certain there. A random start would make a repeat unlikely, but would give up the certainty that a
right clock gives.

**Cost** A field in the head, in format 3.
