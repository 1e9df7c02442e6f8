# Waiters on another program's lock barred every proof of restart

**Found by** A tester of this release's fixes.

**Symptom** While any lock on the machine had about 32 waiters, a host that had lost its domain never released its old
incarnation.

**Cause** The new reading of `/proc/locks` took a short read for the list's end or a break. But a lock and its waiters
are one entry, and a read also comes short before one that does not fit.

**Fix** The reading goes on past such an entry, and keeps its two descriptors half a read apart by the other entries
alone. No overlap can be had there, so it takes 32 such readings. After `down` the list is not read at all.

**Test** `tests/cases/members/lock-waiters-bar-proof-of-restart`, and
`ProofOfRestart.ALockWithManyWaitersNeitherBarsTheProofNorHidesTheNext`.

**Cost** With 16 to 300 waiters a proof took 34 to 161 ms.
