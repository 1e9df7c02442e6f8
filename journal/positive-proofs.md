# Proofs of restart, and refusals that last

## When an earlier incarnation is gone

Its segment must admit no reader, and then be unmapped, in that order. The evidence in each `Join` now has the segment's
directory and the mount above it. A successor on the same boot looks there.

| It finds | Verdict |
|---|---|
| Another mount | No proof. Readers in another container may still open the segment |
| The file, under any name | It closes the domain, if that is this member's and has no agent, and asks the file who has it open |
| No such file | The segment is unlinked, and only `/proc/locks` shows whether it is mapped |

A segment that was moved by hand to another directory of the same mount counts as unlinked.

The list of locks is no snapshot, but each read of it is. Two descriptors read in turn, half a read apart, and each read
must share eight consecutive entries with the last. If they also have the same numbers, two such readings are proof.
Otherwise they might be locks that were dropped and taken again further down, so it takes eight. A lock and its
waiters are one entry, which may be too long for any read to reach across. Such a reading rests on absence at that one
place, so it takes 32.

| Rejected | Why |
|---|---|
| Two identical readings | A program that takes and drops its locks in a cycle makes both miss alike |
| Reading again from an earlier offset | The kernel formats the whole list up to it, so the cost is quadratic |
| A second name for each segment | `rm` would no longer free its memory |

## Where a refusal is kept

| Fact | Kept in |
|---|---|
| A replica holds what the log has lost | The store's head |
| A clone is known; the program has powered a host off | The ledger |
| A host has left | Its folder |

A lost log is not logged. The keepers would apply that batch, and would then differ from the newer disks, which the manual
tells the operator to look for first.
