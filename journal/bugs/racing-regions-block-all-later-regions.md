# A region that lost a race blocked all later ones

**Found by** a tester of frees and the heap.

**Symptom.** Every later region "did not fit".

**Cause.** The loser's size stayed bound, and counted in the place of each later region.

**Fix.** The room is taken before the name. Each binding is also settled, by one swap, as placed or void before the next is
placed, which mends domains that have the fault already.

**Test.** `tests/cases/host/racing-regions-block-all-later-regions`.

**Cost.** A loser may leave room set aside, which only later regions can use.
