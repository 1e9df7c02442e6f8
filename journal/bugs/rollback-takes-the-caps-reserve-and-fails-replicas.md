# A rollback took half of what is set aside for the cap

**Found by** a tester of the rule table, in an earlier fix.

**Symptom.** Behind a silent host, a rollback was accepted where a load of that size would not be. Replacements under the cap then failed on every
healthy member.

**Cause.** Every rollback got half a cap more room, which was meant for a table that an earlier release had let grow past the room.

**Fix.** Only a table that is itself past the room gets it.

**Test.** `tests/cases/classifier/rollback-takes-the-caps-reserve-and-fails-replicas`, and `Room.OfARollbackIsLargerOnlyForATableThatIsItselfPastIt`.

**Cost.** Such a rollback is refused for room, as in 0.4.0.
