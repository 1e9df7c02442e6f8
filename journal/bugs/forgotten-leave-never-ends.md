# A host whose leave had been forgotten stayed `leaving`

**Found by** a reader of [an earlier fix](forgotten-leave-taken-for-a-lost-log.md), as a lead.

**Symptom.** A host was cut off just as its leave was logged, and returned after over 256 other departures and a trim. It said that the log differed from its
replica, and could neither leave nor join.

**Cause.** The root no longer knew that the incarnation had left, and gave the same refusal as for another history.

**Fix.** That refusal now carries the log's start, which says that the host is no member and that its departure may be forgotten. A host that is leaving has no
reader, and takes that as the end of its leave. Any other host is refused as before.

**Test.** `tests/cases/members/forgotten-leave-never-ends` and `ProtocolScenario.AHostWhoseLeaveIsForgottenIsNoSignOfALostLog`.

**On the way.** Pausing the host does not show it, since the batch with its leave waits in its socket.

**Cost.** None. The field was in the message already.
