# Large records shut out other writers

**Found by** The audit's `cluster-silence` on two cores, after [one large record no longer deposed the root](large-record-deposes-the-root.md).

**Symptom** Beside one writer that kept four records of 8 MB in flight, a writer of 50,000 small records a second was refused as busy. With three coordinators and two hosts on two busy cores, that was 95% of its
records on the same host, and up to 6% on the other.

**Cause** A turn counted a record of 8 MiB like 16 KiB of small ones, and the second large record closed the host's window. At the root, the next large run began as soon as one credit of another host's was in.

**Fix**

1. A host has one large record on its way at a time, so its window stays open. Before the next, the records that other clients have waiting go first.
2. After a large run, the root gives the other hosts' waiting runs a batch, and more while one of them has a backlog.
3. Each of those two waits ends after 0.2 s, so that a flood of small records cannot starve a large one.
4. A backlog of under 1 MiB behind a large record is not refused for 0.8 s. Without this, the large writer was refused in the others' place.

**Test** `LargeRecords.LetOtherWritersGoBetweenThem` and `ProtocolLargeRuns.TheSecondLetsAnotherHostCatchUpButNotForLong`.

**On the way** With the first part alone, the writer on the same host lost nothing, and the one on the other host 290 records of 200,000. Turns that are saved up by the byte were not built: beside a slow flood,
a single large record would wait until it was refused.

**Result** In four such runs neither writer was refused. The audit's `cluster-silence` on two cores that compilers shared passed one run of five, and one of two before the fix. Its 30 large records in 35 s then need
about all of the CPU that there is, so `synchronize` takes over 2 s and writers are still refused. Taking turns does not cure that.
Two later runs on two cores failed in the same way, with seeds 772700 and 527609 and no flush over 21 ms.

**Cost** A writer of only large records no longer has the next one at the root when a commit ends. Small records still wait for the large commit that is under way, which took 0.3 to 0.7 s there.

**A wrong turn** At first a small backlog could wait 5 s behind large records. A second reader saw that this breaks the promised verdict within 1 s, so the wait is now 0.8 s.
The audit's run on real machines had the longer wait. `ProtocolLargeRecords.NoBacklogWaitsASecondBehindThem` checks the bound in simulated time.
