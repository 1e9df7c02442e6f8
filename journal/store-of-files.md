# One store of files for loads, checkpoints and rollback images

## The problem

A table of 43 million rules could not be loaded: it is larger than the log, and record by record it would queue ahead of
every edit. Checkpoints had a path of their own, with four faults that had each been reproduced:

- `sync_file_range`'s error was ignored, the later `fsync` succeeded, and both sound checkpoints were deleted.
- A passing read error set sound checkpoints aside, one over the other.
- One damaged copy blocked a rebooted host, though two sound ones existed, since a file was taken whole from one source.
- Only coordinators served them, eight hosts at a time: 29 MB took 16 s to reach 107 hosts.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| A file for each chunk, or for each file | Chunks as files share disk space, but 1.3 GB is 5,000 flushes and needs reference counts. One file is one flush and one `unlink` | One file. Shared chunks are copied locally, which saves the network and not the disk. A coordinator holds no more copies than before |
| Repair in place, or into a new copy | In place writes only the bad chunk. But after a failed flush the page cache shows bytes that the disk lacks | A new copy. A named file is never written again, so no failure can make it worse |
| Who checks | The receiver alone, or the sender too | Both. The sender is how a member learns of its own damage. After the first SHA-256 it remembers an XXH3 of the chunk, which is much cheaper to check |
| What names a checkpoint on disk | A small pointer file; a heading found by scanning; a hard link | A hard link. Scanning would take a loaded file that looks like a checkpoint for one. The link keeps the bytes even if the store's name is lost |
| Who writes a checkpoint | All three, as before; the root chooses; the coordinators agree among themselves | They agree, by asking each other ten times a second. Two that both write cost only time. Hosts then all want one file, and the root writes none |
| Where the rollback image is named | In the ledger, or in the checkpoint's header | The header. The root knows no verdicts, so in the ledger a rejected load would have replaced the image. A checkpoint is offered for logging only with its image, which gives the same rule for trimming |
| How hosts find a source | A fixed tree by place in the cluster file; redirects; a coordinator that places them in order of asking | The last. In a fixed tree, hosts whose parents are down or do not want the file all climb to the coordinators. Redirects cost a handshake for each level. In order of asking, a source always has the file or is getting it |
| A replica that throws | Stop the agent, as before; skip the record; repeat it | Repeat, and report. Stopping took the relay and the way to leave with it. Skipping is never safe, since another replica may have applied the record |

A source that is itself waiting says so four times a second. With plain timeouts, one slow member near the top would make
every host below it give up at about the same time, and the tree would become a star on the coordinator.

## Wrong guesses

- A rollback that another load overtook was to be rejected at its switch. But by then the coordinators have dropped its image,
  so its `Stage` could never be flushed, and it blocked every later load. A test of the race hung one run in two. A `Stage`
  names the number of loads before it, so the origin can decide exactly, before it sends one.
- A member whose replica is failing aborts loads. The first version judged that from the last tick's state, and refused a load
  just after the replica had recovered, in 7 runs of 8.
- `out << in.rdbuf()` swallows the stream's exception, so a replica could take half a snapshot for the whole. The streams now
  keep their failure, and the applier asks for it after the replica returns.
- Pruning by position alone would have deleted each new checkpoint beside two of an abandoned history with higher positions.
