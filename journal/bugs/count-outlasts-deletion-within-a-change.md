# A rule that one change deleted and inserted kept its count

**Found by** a tester who read the code.

**Symptom.** The new rule had matched 1,000 packets and showed 3,000. As two changes, the same edits gave 1,000. `no-counter` and then `counter` did the same, as did a new match and then the old one.

**Cause.** A change added the counters that it left, and removed those that no rule wanted after it. Nothing saw a count end on the way.

**Fix.** A counter whose count a step ends is replaced by one that begins at the change's revision. A repeat after a kill finds that revision, and keeps the counter.

**Test.** The case `count-outlasts-deletion-within-a-change`, and `Counting.EndsWithinAChangeAsItDoesBetweenChanges`.

**Cost.** The counter is replaced just before the change shows, so that the new rule loses no packet. The old rule's packets in that moment count for the new one, as a late reader's do.
