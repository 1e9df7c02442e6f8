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

**Still open** where the program is led to no such file (`own-table-made-where-no-file-tells`). No fix covers all of that. Take a one-host program
with a table of its own, on a machine that has no cluster file. It must be admitted. The same machine may be given a file that names
this domain a moment later, and until then the two histories are the same. A list of members' domains on disk would cover reboots, but not
first starts, and the library has no folder that every user may write and nobody else can forge.

**Cost** Making a table in a named domain reads up to two cluster files.
