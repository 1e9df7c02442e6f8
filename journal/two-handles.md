# One slot with two addresses

**Problem.** Each `Domain::open` maps the segment anew. A writer recorded a slot's place only if it lay in its own mapping, so a kill
with another handle's slot left nothing by which to judge the swap. A block leaked in 14 of 900 short runs of a test of rival writers.

| Option | Fate |
|---|---|
| Let the next writer read the slot through its own mapping | No leak in 1,000 runs, but a writer that was itself killed with another handle's slot still leaked. Replaced |
| One mapping for all of a process's handles | Not built: handles have their own options and locks |
| A list of mappings under a mutex | Not built: a `fork()` could inherit it locked |
| **A fixed list of 4,096 mappings, with no lock** | Chosen. It is read only for a slot outside the writer's own mapping. Its cost to such slots was not timed |

`TwoHandles.AWriterThatIsKilled...` fails when the list's answer is ignored. Plugins that each link the static library have separate lists.
