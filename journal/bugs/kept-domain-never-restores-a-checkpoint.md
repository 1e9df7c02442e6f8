# A domain kept from 0.4.0 could never restore a large checkpoint

**Found by** a tester, on an upgraded cluster.

**Symptom.** Most rules of a table were deleted under 0.4.0, and the domains were kept through the upgrade. A member that later needed a large checkpoint said
"cannot build the table: the heap is full" for good, also after a restart.

**Cause.** A restore empties the old table first only if the figures say that both do not fit. Those count the spans that the table has needed since counting
began. They miss the ones that earlier rules left nearly empty, here 117 MiB of 256.

**Fix.** After a restore has run out of room, the next try empties the old table whatever the figures say. The figures themselves stay, since verdicts follow
from them.

**Test.** `tests/cases/members/kept-domain-never-restores-a-checkpoint`.

**Cost.** Such a member builds the table in vain once.
