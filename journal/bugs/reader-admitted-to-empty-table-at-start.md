# A reader was admitted to the empty table of a host that had not joined

**Found by** A tester of the cluster's history.

**Symptom** After a reboot, a reader that waited for the agent's table was admitted before the join, and found no rule.
A failed start left that domain open for good.

**Cause** The domain was created open, and was closed only late in the agent's constructor, after the table had been
made.

**Fix** `Config::open_domain` creates it closed, and closes one that a reader has made and that holds nothing.

**Test** `tests/cases/members/reader-admitted-to-empty-table-at-start`, and
`ClusterFile.AMembersDomainIsClosedFromTheStartUnlessItHoldsAProgramsData`.

**On the way** Closing every existing domain there would have stopped the readers of a program's own table, which the
agent then refuses.

**Cost** None expected.
