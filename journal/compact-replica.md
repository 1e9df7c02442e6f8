# A coordinator's replica

**Problem.** A coordinator kept the same table as a host, so one machine held the 12 GB table twice, and four times during a reload. It only judges records and writes checkpoints.

**Roofline.** A rule's number, match, action, version and size take 40 bytes, which is 1.7 GB for 43 million.

| Option | Outcome |
|---|---|
| Share the host's table | No second copy, but only on one machine. A checkpoint takes seconds, so it would stop the host's applier or need snapshots of its own. Not built |
| Keep the rules in private memory or on disk | It hides the memory, and a restarted agent must restore a checkpoint. Not built |
| Leaves of 63 rules, in order of key | 49 bytes a rule, and a checkpoint needs no sort. Chosen |

`TableReplica` judges, over either store, so the verdicts cannot differ by design; `compact_test.cpp` compares them, and the snapshots, on random logs.

A load's lines take what they leave out from the live rule with the same match, and leaves cannot be searched by match. So the lines are hashed, at 10 bytes each, and the switch makes one pass over the live rules.
A file that gives every action and version needs neither.

## Memory

With 43 million rules of 256 bytes, both members together take 15.02 GB of `/dev/shm`, and at most 30.05 GB during a reload. The coordinator's part is 2.1 GB. The agents' private memory is 0.1 GB, and 0.3 GB during a reload.
The aims were 15 and 30. A block's size is now one byte, its size class, so a leaf of 61 rules takes 2,816 bytes, or 46 a rule. The totals were then 14.97 and 29.94 GB in three runs.
A leaf has a slot for each rule's details, and moving those to a block of their own would save 0.3 GB more. It was not built, since another size of block takes another span in every table.

## Time

At first an edit took a coordinator about 1.2 µs, longer than a host: it searched the directory three times, and missed the cache at each step.
The searches for 64 edits now advance in step and leave hints, and a single replacement skips the judge. In one run of `classifier-bench replicas` a record took 358 ns, against a host's 413.

Callgrind then showed that 680 of a record's 2,390 instructions compared a leaf's numbers, three times over, in a loop that the compiler had vectorised badly. That is now 16 vector comparisons, and a replacement
that keeps its match finds its entry once. The search within a group of the directory starts from a guess by the number, and so reads one line in place of four or five. Together, with 16 million rules and in turn:
273 and 269 ns became 210 and 196. With half the matches new, 435 and 418 became 412 and 355; inserts and deletes, 472 and 479 became 354 and 333.
