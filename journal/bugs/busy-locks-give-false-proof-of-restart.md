# Another program's locks hid a live reader

**Found by** A tester of membership.

**Symptom** A change was in force while a reader of the host's removed segment held the old rule.

**Cause** `/proc/locks` is read a page at a time, by index, so an entry is skipped when earlier ones go. Eight misses
counted as proof, and the look was repeated without limit.

**Fix** A segment that has a name is asked directly. For one that has none, two descriptors read the list half a read
apart, and a reading counts only if each read overlaps the last. See [positive-proofs.md](../positive-proofs.md).

**Test** `tests/cases/members/busy-locks-give-false-proof-of-restart`, and
`ProofOfRestart.LocksThatComeAndGoHideNoOther`.

**Cost** A quiet list is now read four times in place of eight. Beside a program that takes up to 1,000 locks without
pause, 12 proofs took 0.05 to 0.74 s.
