# A reader that made a host's domain before its first agent found no rules

**Found by** A reader of the code. It was a stated limit.

**Symptom** A reader that created the domain itself was admitted, and was then shown the agent's empty table.

**Cause** A domain that no agent has seen is an ordinary one, and the agent made its table before it closed it.

**Fix** The agent closes an empty domain before it makes the table, so such a reader waits at its next section. If it is
busy already, `Table::open` gives its process nothing until it has gone idle.

**Test** `Replica.ShowsNoTableToAReaderFromBeforeTheHostsFirstAgent`, and
`ClusterFile.AMembersDomainIsClosedFromTheStartUnlessItHoldsAProgramsData`.

**On the way** A program that creates both the domain and a table reads that table of its own until an agent comes.
After a reboot nothing in memory says that the name is a member's, and it looks just like a one-host program, so that
remains.

**Cost** None expected.
