# Hosts cache a checkpoint and the log after it

The figures of record are in [earlier-figures.md](earlier-figures.md#recovery).

## The problem, and the roofline

After a power loss every host needs the checkpoint and the log since. A one-core host sends about 50 MB/s, so a binary tree
passes a million rules (16 to 19 MB) in 0.8 s, whatever the number of hosts. The log after it goes through a tree of three, and
cannot start before there is a root, 1.0 s in. On such a core, restoring takes about 0.8 s and replaying 1.2 µs an edit, or 2 s
for the 1.6 million edits that could lie between checkpoints. So the work on the host's own core is the floor, about 3 s, and a
cache gains only by starting it at once and by keeping TLS and SHA-256 off that core.

Measured on 107 hosts: 4.5 s from peers alone, and 3.7 to 4.1 s from caches. A host with a fresh cache (0.19 million edits to
apply) joined in 1.0 s. On 12 GB, 27 s from peers and 15 s from caches. So fetching from peers is most of the gain over 0.3.0,
whose 29 MB took 16 s to arrive. The cache matters for large tables, and the length of the log for small ones.

A checkpoint is therefore now written when the log reaches half its size, not all of it, and hosts renew theirs twice as fast.
That should cut the longest replay from 1.9 to about 1 million edits. It has not been timed on real machines. It costs each host
about 1.4 MB/s of fetching at 50,000 replacements a second.

## Choices

- **Confirm by following the log from the cache's end.** The host attaches with the cached point, and the first batch or ledger
  that extends it exactly is the confirmation, since the hash covers the whole history. Replaying before attaching would be
  simpler, but the proof that the host's earlier readers are gone would then wait for a restore of 12 GB, and so would every free.
- **Half restored until confirmed.** An agent that dies in between leaves a flag that its successor already understands.
  Without it a replica of a lost history would refuse the log for good.
- **Replay with the gate shut, up to half the cap on retired bytes.** Waiting for the confirmation first would waste the second
  that etcd takes to start.
- **All hosts end their stretches at the same batches:** where the log's size passes a MiB, and at each logged checkpoint. Guests
  form convoys by the point that they ask from. With each host at its own last batch, the root would serve them one by one.
- **No switch in the cache.** It would need the load's file and the table before it, and cost two builds.
- **Renewal is paced.** At full speed each relay would spend most of a second of its one core on every checkpoint, a few percent
  of the time, which is where p99 lives.

## What failed

- The checkpoint after a load was expected to share most chunks with the load's file. It spells out actions and versions, so it is
  fetched whole, and for 40 s after a large load a host has no cache. One run lost power 48 s after that checkpoint was
  written, and still had none.
- In that run hosts restored the outdated checkpoint for 3.7 s before they noticed the refusal, since the whole file had been read
  by then. A host now drops its cache when it applies a switch.
- A damaged chunk of a cached checkpoint was awaited for 4 s, like any other, though no coordinator still kept that file. Now 250 ms.

## Missed: a load at most doubles other replacements' p99

Catching up meets that. On 12 GB, a checkpoint cost 2.7 times, a build 3.6 times, and the 40 s after the switch 15 times. Those machines
were not used again. Since that run, memory goes back to the system at 100 MB a second, and a read of etcd no longer
[fetches all of it](archive-copy.md).

We then ran 2 GB tables on one crowded machine (a load of 100 on 32 cores), with four cores for each of five members and 50,000
replacements a second. These are ranges of each second's p99, in milliseconds, from two runs:

| While | p99 | Finding |
|---|---|---|
| Nothing else goes on | 21 to 84; mostly near 35 | |
| A checkpoint is written and copied | 24 to 88 | Within the noise |
| The seconds after the switch | 23 to 69, and one of 255 | The long slow stretch did not appear |
| The table is built | 49 to 358 | Still missed, by three to four times |

During a build the event loops waited for a core about twice as long: the root's for 19% of the time against 11%, and hosts' for 10% against 4%.
An applier also spent 1% of its time in `mprotect`, since populating memory holds the process's map for a whole request. In a test of those calls alone,
on 4 GB without huge pages, another thread's `mmap` waited up to 603 to 776 ms. With a request for each 2 MiB it waits 28 to 36 ms, and
the whole takes no longer. With huge pages it waits 10 to 15 ms either way. The requests are now that small; the cluster has not been timed with them.

Lowering the priority of hosts' builders gave a worse p99 and a load of 20 s against 15, in one run that other work also disturbed. It was not adopted.
`housekeeping_cores` confines the builders, and was not tried here.
