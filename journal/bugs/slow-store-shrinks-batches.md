# A store that slowed under load got ever smaller batches

**Found by** A trace of the root's commits in `healthy-cluster-refuses-a-torrent`.

**Symptom** With commits of 0.3 s, batches shrank from 2 MiB to 16 KiB, and nearly every record was refused.

**Cause** The root shrinks batches that take much longer than small ones. Under load no batch is small, so it compared them with a time from before the disk slowed.

**Fix** If a batch of three fifths the size takes as long, that time counts as a small batch's. And when commits suddenly take three times as long, batches, credit and
the window are sized for 2 s for the load that was being carried (`slowdown.hpp`).

**Test** `ProtocolOverload.AStoreThatSlowsUnderAFloodKeepsItsLargeBatches` and `AStoreThatSuddenlyTakesLongRefusesNothingThatItCanCarry`.

**Cost** None is known.
