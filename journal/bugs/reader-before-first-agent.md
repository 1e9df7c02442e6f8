# A reader that made a host's domain before its first agent found no rules

**Found by** A reader of the code. It was a stated limit.

**Symptom** A reader that created the domain itself was admitted, and was then shown the agent's empty table.

**Cause** A domain that no agent has seen is an ordinary one, and the agent made its table before it closed it.

**Fix** The agent closes an empty domain before it makes the table, so such a reader waits at its next section. If it is
busy already, `Table::open` gives its process nothing until it has gone idle.

**Test** `Replica.ShowsNoTableToAReaderFromBeforeTheHostsFirstAgent`, and
`ClusterFile.AMembersDomainIsClosedFromTheStartUnlessItHoldsAProgramsData`.

**A table of its own** A program that created both the domain and a table read that table until an agent came. `Table::create` now
refuses if the default cluster file, or that of the systemd unit, gives the domain to a member
(`tests/cases/classifier/own-table-made-in-members-domain`).

It also refuses a domain in `/dev/shm` that is named as `up` and `init` name them, such as `host0-5f3a09c1`. That needs no file, so it holds for any user and at a
first start (`own-table-made-where-no-file-tells`).

`Table::create` used to give the cluster's table once the agent ran, so a forwarder that called it worked until it once started first. It now refuses every member's
domain, and such a program fails at its first trial (`own-table-call-gives-the-clusters-table`).

A domain that was named by hand needed [a further fix](own-table-made-in-a-domain-named-by-hand.md).

**Cost** Making a table in a named domain reads up to two cluster files. A program cannot give such a name to a domain for a table of its own.
