# Coordinators never mended checkpoints that were newer than the logged one

**Found by** CI, as a failure of a test that then failed 8 of 72 runs.

**Symptom.** Every coordinator's two checkpoints were damaged, each in another place. All three then asked without end for an older one, which nobody had.

**Cause.** Nobody offers a damaged copy, and a coordinator with no offer tried only the last checkpoint that it knew to be logged. Two later ones had displaced that.

**Fix.** It tries that one and its own later ones in turn.

**Test.** `Checkpoints.CoordinatorsThatStartWithDamagedCopiesMendThemFromEachOther`, which meets this state in about one run of nine.

**Cost.** Each checkpoint that nobody has costs 4 s.
