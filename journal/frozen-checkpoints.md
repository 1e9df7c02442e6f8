# Checkpoints beside the applier

**Problem.** A checkpoint of 43 million rules stopped a coordinator's applier for 5 to 6 s. That [capped the durable rate](highest-durable-rate.md) at 0.84 million a second, and
expiries, which are promised within 1 s, waited as long. They also waited at a switch, for the rollback image, for the root's own build, and for a new index of deadlines.

## A consistent view

| Option | Outcome |
|---|---|
| `fork` | The table is in shared memory, which is not copied on write |
| Copy each leaf before its first edit | A million edits touch most of 680,000 leaves, which is 2 GB of private memory. Not built |
| A fuzzy scan, followed by the changes made meanwhile | A new format, and hosts would have to edit a table that is half built. Not built |
| Save each rule before its first edit, unless the writer has passed it | Chosen. 64 bytes for each rule that is edited ahead of the writer, and 48 for each leaf |

`FrozenLeaves` has a page for each leaf, with a mask of the entries that are still to be read. Freezing reads only the private directory. A split or a merge saves the whole leaf, so
no read section is needed and no free is held. The writer encodes on one thread, and takes 4.4 to 4.8 s for 43 million rules on a busy machine, which is no longer than on three threads before.

## Expiries during a switch

The rollback image must be on disk before the switch, or a killed agent would lose the rollback. Writing it later would need the old table to outlive the agent, and a last load
with no image yet in every checkpoint and inventory. So the applier still stops there, and expiries no longer need it.

An expiry is conditional on the stored deadline, so its keys are only hints. During a switch, a `Lookout` proposes from a copy of the index, from the deadlines that the build met, and from the records
that wait behind the switch. It cannot know the match of a rule that was replaced by number, so an absent key now stands for the only rule with its number.
The build's deadlines also become the new index, where the root used to read the whole table again. The switch waits for the root's own build, as it does for a host's.

A first version still had 20 of 342 expiries late, by up to 4.8 s: a replica is given only 4 MiB of log ahead. A coordinator now gets up to `checkpoint_bytes` while a switch is unapplied.

## Figures

One run on four busy cores, with 43 million rules and 50,000 replacements a second, through a reload of a file with no versions, its image and its checkpoint. Rules with a life of 1 s went into another table five times a second.
None of 550 expiries was logged more than 69 ms late. A loaded rule whose deadline passed during the build was expired 13 ms after the switch. A rollback takes the same path, and was not timed.

**The rate of 1.5 million a second is still missed.** On a machine of its own with 4,096 readers, 20 s at that rate gave 862,000 and 884,000, with under 0.05% refused. The driver's one writer fell behind its schedule, on six cores
that it shares with both agents and a tracer. A checkpoint then takes 5 to 8 s, so one is always being written. Whether the coordinator itself would keep up at 1.5 million was not shown.
