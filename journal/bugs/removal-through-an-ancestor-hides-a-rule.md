# A removal could hide another rule from its number

**Symptom.** In about one run of `Words.EveryRuleSurvivesTextRecordsAndSnapshots` in 200, a replacement of a rule that existed was rejected as absent. It depended on the index's random seed, so hosts could have disagreed.

**Cause.** `NumberIndex::remove` tries each group on the key's way down. If an ancestor had the same tag as the entry's group, and its probe sequence reached the entry's bucket, the entry was taken through the ancestor.
That lowered the overflow counts of buckets which the entry had never passed, and later searches stopped there too early.

**Fix.** A child group has the tag after its parent's, so no two groups on a way share one.

**Test.** `NumberIndexAlone.RemovalsLowerOnlyTheCountsThatTheirEntriesRaised`.
