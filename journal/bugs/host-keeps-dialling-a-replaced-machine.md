# A host keeps dialling a replaced coordinator's old machine

**Found by** a tester of the fixes.

**Symptom.** A host that once reached the old machine by hearsay dials it after each later loss of its link. A healthy root can lose office by that. Changes go through.

**Cause.** By reading, `Transport::dial` reuses the endpoints that have not failed, which by then are only the heard ones. It came with the fix of `hosts-lose-coordinators-replaced-in-turn`.

**Fix.** The endpoints are cleared once a peer that was dialled by hearsay has greeted, so the next dial begins at the listed address.

**Test.** The case of this name.

**Cost.** None.
