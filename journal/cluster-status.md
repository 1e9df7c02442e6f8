# What `status` learns of a cluster, and who pays for it

**Problem.** For a cluster, `status` named the holder but not its age, and had no tree, latency or processor counts.
Messages are the cluster's cost, so none of these was to add to the traffic of a cluster that nobody watches.

**Tree, age and latency come from the root alone.** It knows each member's seat, and sees each batch's commit and the commit
that frees it. It keeps one entry for each batch that is not yet freed. So the latency leaves out the writer's own trips to
and from the root, and both figures start again under a new root. Timing at the writer's agent would include those trips, but
would show nothing on a host that does not write. Ages in the ledger would survive a change of root, but would put clocks
in the log.

**Processor counts are asked for.** None of the three was timed; the costs are counts of messages.

| Option | Cost |
|---|---|
| Three sums in every report | A few bytes in each message, a snapshot of every domain on a timer, and a new wire format |
| A notice from each host | Notices are lists, not sums: each change resends a subtree's whole list at every level |
| A request that fans out in groups of eight | Nothing until somebody asks; then one request and one reply a host |

The last was chosen. Hosts that the root calls silent are left out, so they neither delay the answer nor take their group
with them. `metrics` does not ask: scraped on each of 1,000 hosts, it would send a million requests a round.
