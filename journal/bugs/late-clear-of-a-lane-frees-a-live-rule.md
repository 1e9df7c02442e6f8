# A late clearing of a lane lost a confirmed replacement

**Found by** a tester of the core, by reading. 0.4.0 has it too. It takes three pauses, and 1.4 million random ones did not meet it.

**Symptom.** In a table of your own, a replacement was confirmed and never seen, and the version that it had replaced was freed while the table pointed to it.

**Cause.** A turn that has passed a paused replacement clears its lane, by a swap from the announced block. If that block had been retired before the turn's section
began, nothing held it. It could be freed, reused for the same rule and announced again, and a late swap then wiped the new announcement. A rebuild missed that replacement.

**Fix.** The lane is cleared only if the block was found in its slot during the section. Otherwise it lapses with its epoch, which is all that `models/writer_lock.pml` relies on.

**Test.** The case `classifier/late-clear-of-a-lane-frees-a-live-rule`.

**Cost.** Until some turn ends the epoch, each waits 0.2 ms again for such a paused writer.
