# The stock agent gave an application's old log its own name

**Found by** A tester of upgrades.

**Symptom** After one `gracetree up` in an application's cluster of 0.3.0, that application's agents were refused for
good.

**Cause** A record of the old format that did not decode was skipped, so the host caught up and joined.

**Fix** While the log has no name (`Record::unnamed_log`), the classifier throws at such a record. In a named log it is
skipped as before, so stored records keep their verdicts.

**Test** `tests/cases/members/stock-agent-takes-over-old-application-log`, and `Replica`'s test of the old format.

**Cost** A classifier's log of 0.3.0 that holds a malformed record opens only if a host still has its segment. The
commands never wrote one.
