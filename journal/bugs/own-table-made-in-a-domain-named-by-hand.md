# A program's own table stood in for the cluster's

**Found by** a tester of [an earlier fix](reader-before-first-agent.md).

**Symptom.** A forwarder that started before its host's agent, in a domain that was named by hand, got no rule for a packet that a cluster's rule wins.

**Cause.** Until an agent has run, nothing tells such a domain from a program's own. `Table::create` guessed from names and files, and `Table::open` gave either kind of table.

**Fix.** Where a domain could be a member's, the program says which it wants: `create_own` and `open_own`, or `open` for the cluster's. `create` is refused there, and `open` refuses a table that `create_own` made. The C calls follow.

**Test.** `tests/cases/classifier/own-table-made-in-a-domain-named-by-hand` and `own-table-stands-in-for-the-clusters`.

**Cost.** A program that shares its own table in `/dev/shm` must rename those two calls. Such a table takes one more region. One that an earlier release made is not marked, so `open` still gives it.
