# A resumed relay made the root refuse a true reboot

**Found by** A tester of membership.

**Symptom** The old incarnation stayed a silent member, and held every free.

**Cause** The relay read its dead child's last report from its socket and took it for fresh, so the root heard that
child after the reboot.

**Fix** A report that is read after the link's timeout counts for nothing, just as if the parent had looked at its clock
first.

**Test** `tests/cases/members/paused-relay-bars-true-reboot`, and
`ProtocolRoot.AReportThatWaitedOutAPauseIsNoWordFromItsSender`.

**Cost** None expected: a child has given up such a parent anyway.
