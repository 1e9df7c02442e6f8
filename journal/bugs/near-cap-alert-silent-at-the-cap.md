# `GracetreeNearRetiredCap` stayed silent up to the cap

**Found by** a tester of the operator's tools.

**Symptom.** With one commented rule in a table, writers were refused at the cap with no early warning. 0.6.0 does the same.

**Cause.** The alert compared the domain's retired bytes with the cap. A cluster refuses by the log's count, in which a replacement counts for the largest block that it may retire.

**Fix.** The alert compares both counts with the cap. The cluster's cap has a series of its own, since a scrape may show other domains too.

**Test.** The case of this name, which failed before.

**Cost.** None.
