# Manual interrupts 65 deep were taken for a miscount

**Found by** a tester of the tree and the read side.

**Symptom.** Two false reports, and an idle processor that held every grace period.

**Cause.** The 65th token overwrote the first in a ring of 64.

**Fix.** Tokens past the 64th are not recorded, and are checked by their depth alone.

**Test.** `tests/cases/host/balanced-interrupts-65-deep-hang-grace-periods`.

**Cost.** Past that depth, a stale token is noticed only if its depth is not open.
