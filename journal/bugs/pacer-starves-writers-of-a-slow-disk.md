# The pacer had records refused that a slow disk could take

**Found by** Reading `Pacer`, and then the simulator, with three hosts and records of 4 KiB.

**Causes**

1. A [new root's batches start small](../quicker-takeover.md), and took 13 commits to grow, however slow those were.
2. After a disk suddenly slowed, the smoothed time of small commits still showed the quick disk. So the delay was blamed on the batches' size, and [writers got no spare credit](slow-store-gets-too-much-credit.md).

**Fix** The small start ends at the first commit of over 20 ms. The last small commit counts in full when credit is withheld.

| Records refused at 4 MB a second | a752c022 | Before the fix | After |
|---|---|---|---|
| The root dies, with commits of 50 ms; one run | 0 | 878 | 0 |
| Commits go from 2 to 100 ms; mean of ten seeds | 0 | 614 | 0 |

**Test** `ProtocolOverload.ANewRootWithASlowStoreRefusesNothing` and `AStoreThatSuddenlySlowsIsNotTakenForAFullOne`.

**Limit** At 8 MB a second, a change from 2 to 60 ms still has 1,107 records refused, where a752c022 had 557. With commits of 100 ms, a takeover has records refused in both.
