# One answer to "does this disk hold the data?"

Seven bugs came from asking that question in different ways: `standby` asked for a checkpoint, trimming for a checkpoint and a
timeout, a start for the newest whole file, and `down` for any root. `Inventory` now answers for all of them.

A disk holds the data if, by a ledger that has reached the store's head, it has flushed:

- a complete checkpoint at or after the start of the log, unless the log is whole. Complete means with the rollback image that it names;
- the file of every switch in the log;
- the image of the replica's last load, if no such checkpoint follows that load. A replica that outlives its disk does not make it again.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Need it hold the newest logged checkpoint? | No | Any complete one after the log's start will do, and a lost one must not block a start. In return the root trims only to what two coordinators list at that moment |
| Does `standby` follow the answer? | Only until it is first yes | A switch needs two copies, so the third lacks a file for a moment at every load, and a root would flicker to `starting`. `holds_data` in the status is exact |
| When is an image given up? | When every coordinator answers that it has none and has passed the switch | Then holding the trim saves nothing. One that is away or full may yet make it |
| Is that decision logged? | No; each coordinator reports it, and decides again after a restart | Its only effect is to let the log be trimmed. The file stays pinned and is still fetched, so a read error that passes costs nothing, where a record would be final |
| What if snapshots differ between members? | A coordinator that has lost its image takes another's for the same load | Nobody can send its own |
| May a checkpoint without its image be restored? | Last of all | The table matters more than the rollback |
