# Knowing whether a rule has changed since a revision

**Problem.** An edit can reach the log long after it was sent, [even after its writer has died](bugs/dead-callers-edit-arrives-late.md), and then replaces a later change.
`if_revision` prevents that, but any change of a busy table defeats it. A rule's version will not do, since users set it and a rule that is inserted again starts from 1.
So each replica must know the revision of each rule's last change, alike in both stores and after a restore.

Two limits shaped the design. 43 million rules of 256 bytes leave about 10 bytes a rule of a heap of 15 GiB. And a deleted rule needs a revision as much as a live one, or a late
insertion would bring it back. Deleted numbers have no bound, so **every design in bounded memory must sometimes say that it no longer knows.** The choice is when.

None of the designs that lost was built. Their figures are worked out from the layouts.

| Option | Why or why not |
|---|---|
| A revision in each rule's block | It would cost a replacement nothing. But the 64 bytes are full. The only constant bits take part in the lookup's vector comparison, so a reader that was built with 0.7.0 would give wrong answers. It does nothing for deleted rules |
| A hash table of every number | It takes 430 MB at 43 million rules, and about 200 MB more in each checkpoint. Each replacement gets one more miss to memory, growth needs a pause or a second table, and checkpoints need a copy on write |
| An array of revisions, by the number modulo its size | It cannot tell a collision from a change, so it would call rules changed that are not |
| A ring of the latest edits | Writes are sequential. But one busy rule pushes out all the others, so a table of ten rules would forget within seconds. A question needs a scan or a second index |
| **Pages of 100,000 numbers, each a hash table** | A rule that is edited again takes no more memory, so a table in which at most 100,000 numbers are edited never forgets. Only the newest page is written, and it has just 1 MiB. No full page is ever rehashed or moved |

A table keeps two pages, and one more for each 100,000 rules, up to 16. Before the oldest page's revisions the verdict is `kTooOld`, which is a refusal of its own, so no verdict is ever wrong.
With 50,000 replacements a second spread evenly over 43 million rules, the pages cover 30 s. A load or a rollback empties them, since it counts as a change of every rule.

A table's first page starts at 4 KiB. At first it did not, and then 256 small tables took 256 MiB more on each member, which each checkpoint had to scan.
A domain with no overdraft starts with a whole page. The second size took one more span there, and `Room.LeavesOutTheAgentsRegions` then filled its heap for good.

The pages are the same for both stores, and lie beside them. Only the count of numbers in a page decides when it is full, so each member may seed its own hash.

**The room does not count the pages.** Counting them would have made the smallest table 10 MiB, which the smallest heap cannot hold, and would have put full tables past their room at `upgrade finish`. They are
borrowed from the overdraft instead. A domain that has no overdraft takes them from what is set aside for a second index and for old versions.

**Kills.** An edit is noted after it has taken effect, and again if its record is repeated. Noting it first would make a repeated record fail its own condition. An expiry is noted first,
since its rules cannot be found again afterwards, and it has no such condition.

## What it costs

`classifier-bench --gigabytes 0.256 --rule-bytes 256 --skews 0 replicas`, and the same with 2.56, ran three times for each commit in turn on 32 quiet cores.
The figures are microseconds to apply one replacement, as the median and the worst run.

| Store and rules | 0.7.0 | Each edit put in its page at once |
|---|---|---|
| Host, 1 million | 0.295, 0.343 | 0.340, 0.376 |
| Host, 10 million | 0.336, 0.364 | 0.391, 0.456 |
| Coordinator, 1 million | 0.176, 0.200 | 0.236, 0.266 |
| Coordinator, 10 million | 0.258, 0.266 | 0.320, 0.339 |

So the aim that replacements get no slower was missed, by about 55 ns each. At 50,000 a second that is 0.3% of a core. The code of lookups did not change.
A snapshot grew by 3.5 MB and by 6.2 MB. With 43 million rules of 256 bytes, after 2 million replacements, the room was the same, and a host with its coordinator took 14,755 MiB of shared memory against 14,737.

The guess that the newest page stays in the cache was wrong: the rules' own blocks push it out. These tries were compared by their share of a profile on a crowded machine, so they are only hints.

| Try | Time in the pages, for each record |
|---|---|
| Prefetch each edit's cell with its rule | 48 ns |
| Load the cell in place of prefetching it | 70 ns |
| Prefetch the next line too | 42 ns |
| Test a line's eight cells with no branch | 65 ns |
| **Append to a list of 64, and put those in the page together** | 32 ns |

The last try is the code as it is now. It has not been timed on a quiet machine.
