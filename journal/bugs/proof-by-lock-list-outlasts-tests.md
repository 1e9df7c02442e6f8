# The proof by `/proc/locks` took over a minute

**Found by** `.ci/run` on f47b115. `LostHistory.AHostAdmitsNoReaderWhileItsGateIsAheadOfTheLog` failed under AddressSanitizer, and `HostCaches.AreNotRenewedWhileTheHostLags` under ThreadSanitizer.

**Symptom** In both, restarted hosts logged that they were still reading `/proc/locks`, and the rig's wait for them ran out. The four proofs took 70 to 90 s, and ended within 5 s of each other. No answer was wrong.

**Cause** Not established. A proof needs up to 32 whole readings while locks come and go, and each read takes a lock of the whole machine's. That they ended together suggests that a neighbouring test slowed those reads.

**Fix** The list is no longer read. Each handle of a domain locks one byte of the domain's directory, and the proof is one `fcntl` there: see [the choice](../proof-of-restart.md).
The old proof was also only statistical beside a lock with many waiters. This one is exact.

**Test** `tests/cases/members/slow-lock-list-holds-frees-90-s`, in which `/proc/locks` never answers; `reader-of-0-6-outlasts-its-domain`; and `RemovedDomain.*`.

**Cost** The segment has version 5, which programs of 0.6.0 do not open. A member's domain refuses a processor whose process has only the file mounted, or may not call `close_range`.
A removed domain that an earlier release may have open needs a fence if `/dev/shm` has files that the agent cannot list, or deleted files that are open.
