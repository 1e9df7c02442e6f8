# Near both the room and the cap, a change waited for held frees

**Found by** the suite that fills the room.

**Symptom.** While frees were held, a change under the cap was accepted, and healthy members reported `replica-failed` until frees flowed again.

**Cause.** Three things take heap that the log did not count. A small load beside a full table takes up to 8 MiB of what is set aside for the cap, until
the old table is freed. Replacements can spread rules over more spans than they count for. And a heap under 1 GiB lends spans to compiled forms.
A member mends the last two by moving rules and dropping the forms, which takes a grace period.

**Fix.** A replaced table counts as [held room](deleted-tables-fill-the-heap-behind-a-stall.md), and what that takes past the room comes off the cap.
For the rest, a member's domain has an overdraft: [more address space](overdraft-bars-a-client-under-ulimit.md), which allocations leave alone. A record that finds the heap full twice
has the tables packed, and may then use it until frees next flow. So may a load that can no longer be refused. What the log accepts during one hold fits in an empty heap, and so in the overdraft of one of up to 1 GiB.
A larger heap's overdraft holds the cap, but may not hold new indexes and tables as well.

**Test.** The cases `change-waits-for-held-frees-near-the-room`, `scattered-rules-make-a-change-wait` and `small-heaps-forest-makes-a-change-wait`.

**On the way.** [room.md](../room.md) has why a true bound on spreading leaves no room. Packing early loses the race with a stall that follows another at once.
A heap that is simply larger is spread over in the same way.

**Since then.** [Slack and a tidier](../capacity.md) have replaced the overdraft and the packing.

**Cost.** After such a load, writers are refused sooner until its frees have run. A member's segment is longer by a hole, and during such a hold a host takes
more memory than `heap_bytes`. A domain that is kept from 0.6.0 has no slack until it is made anew, since a heap cannot grow under its readers. Nor has one whose `ulimit` is too tight for it.
The case `change-waits-in-a-domain-kept-from-0-6` is expected to fail.
