# Where a segment's pages lie

**Problem.** Linux puts a page on the node of whoever touches it first. A table therefore lay on its loader's node, whose memory controllers served every
reader of the machine, and the tree lay on the creator's.

**Choice.** On a machine whose cores have several memory nodes, the creator interleaves the heap over them. Places already follow the cores' order, so each
level of the tree and each array of records divides into one run of pages for each node, which prefers that node. A creator with a policy of its own, as under
`numactl`, sets none.

| Other option | Why not |
|---|---|
| A copy of the table on each node | Reads would all be local, but the table is to be held once |
| Set the policies on the domain's own mapping | That splits it, and `mlockall` then fills the heap. They belong to the file, so a second mapping sets them |
| Bind strictly | A full node would then fail an allocation |

**Tested, but not timed.** No machine with two nodes was at hand. `Placement.*` checks the policies that the kernel records, with hwloc told of two nodes.
`tests/host/segment/nodes/run` asks Linux 6.1, under QEMU with four nodes, where the pages really lie. Its first run found that [huge pages ignored the policy](bugs/huge-pages-all-on-one-node.md).
A segment that is upgraded keeps the placement that it had.
