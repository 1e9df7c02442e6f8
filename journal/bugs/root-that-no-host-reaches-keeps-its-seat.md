# A root that no host reached kept its seat

**Found by** A tester of partitions.

**Symptom** No change was accepted until the heal, and every healthy host was named.

**Cause** Only the standbys' answers counted, and they turned the hosts away.

**Fix** A standby's answer lists the members that keep asking it for a root and that hear it. If they outnumber those
that the root has, the root names nobody, and steps down after 2 s. The wait doubles each time.

**Test** `tests/cases/members/root-that-no-host-reaches-keeps-its-seat`, and
`ProtocolScenario.ARootThatOnlyTheStandbysReachGivesWayAndNamesNobody`.

**On the way** Hosts that can send but hear nobody would unseat every root in turn, so only those that hear the standby
count.

**Cost** Two fields on the wire. Changes resumed after 3.2 s in one run of the case.
