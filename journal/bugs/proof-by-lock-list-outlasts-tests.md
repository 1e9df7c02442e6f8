# The proof by `/proc/locks` took over a minute (open)

**Found by** `.ci/run` on f47b115. `LostHistory.AHostAdmitsNoReaderWhileItsGateIsAheadOfTheLog` failed under AddressSanitizer, and `HostCaches.AreNotRenewedWhileTheHostLags` under ThreadSanitizer.

**Symptom** In both, restarted hosts logged that they were still reading `/proc/locks`, and the rig's wait for them ran out. The four proofs took 70 to 90 s, and ended within 5 s of each other. No answer was wrong.

**Cause** Not established. A proof needs up to 32 whole readings while locks come and go, and each read takes a lock of the whole machine's. That they ended together suggests that a neighbouring test slowed those reads.

**Fix** None. The tests were neither changed nor run again.
