# A burst showed the later of two replacements without the earlier

**Found by** the audit, whose judge was then weakened to allow it.

**Symptom.** About one view in 3,000 fitted no revision.

**Cause.** A replacement in place ends no epoch, so a lookup could not tell that one had landed between two of its packets.

**Fix.** The writer marks the old version before its swap, and a burst finds its marked answers again until they stand still; see
[bursts.md](../bursts.md). The promise and the judge are strict again.

**Test.** `Bursts.ShowATableThatExisted`, and the check `whole` of the audit.

**Cost.** One load for each answer. On a crowded machine, with 3.4 million rules and bursts of 32, lookups fell from 0.48-0.49 of the floor
to 0.45-0.48 (two runs, with the ICMP fix). A replacement that the cap refuses leaves its mark, and bursts that meet that rule do one more
search.
