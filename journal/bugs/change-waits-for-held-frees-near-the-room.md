# Near both the room and the cap, a change can wait for held frees

**Found by** the suite that fills the room.

**Symptom.** While frees are held, a change under the cap is accepted, and healthy members report `replica-failed` until frees flow again. They then
apply it.

**Cause.** Two things take heap that the log cannot count. A small load beside a full table takes up to 8 MiB of what is set aside for the cap, until
the old table is freed. And replacements can spread rules of several sizes over more spans than they count for, which a member mends by moving them,
with a grace period.

**Fix.** For the first: a replaced table counts as [held room](deleted-tables-fill-the-heap-behind-a-stall.md), and what that takes past the room comes off the cap.
The second has no fix.

**Test.** `tests/cases/classifier/change-waits-for-held-frees-near-the-room` shows the first. `fill_room.py` ends the stall
for a change that waits.

**On the way.** Refusing the small load would take away the one way to empty a full table. Setting 8 MiB more aside would leave a heap of 32 MiB
almost no room, and [room.md](../room.md) has why a true bound on spreading leaves none.

**Cost.** After such a load, writers are refused sooner until its frees have run.
