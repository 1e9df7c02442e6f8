# A slow disk at the root

**Problem.** When the root's flushes took 300 ms more, changes waited 0.9 s for [the root to move](hand-over.md). With 100 hosts, one such event refused 46,545 changes.

## Why changes were refused

We had guessed that the log filled while early checkpoints were slow. That run did not repeat with 100 hosts, but with 14 on four cores one event of three refused 20,869 changes.
There the writers' first refusals were `kBusy`, "too many requests are waiting", and the log had room for minutes of changes. The rest of this section comes from reading the code.

A host owes each change a verdict within a second, so it [refuses one that has waited too long](fair-queues.md) for room. While the root's disk is slow, two or three commits take 300 ms each, and that shortens the wait which a host allows.
A client that has been refused once then counts as a flood, whose changes wait only 100 ms. So a stall of about a second is at the edge. With 6 hosts the backlog drains at once, and with 100 on shared cores it does not.
The cure is a shorter stall.

## Options

| Option | Verdict |
|---|---|
| Let changes wait longer at their host | It weakens the promise of a verdict within a second, and shortens no wait |
| Move the root after one slow flush, in place of 0.7 s of them | That is a shorter timeout. Every hiccup of a disk would end an epoch, dismiss the tree and report the disk |
| Write through another member, and leave etcd's leader where it is | No gain. The leader's Raft loop commits nothing while it waits for its own flush |
| Move etcd's leader, and go on writing through the root's own member | No gain. A member answers its clients from that same loop |
| **Make a quick peer the leader, and write through it** | Chosen. It is a second try, and decides nothing: the root moves, or stays, by the same rule as before |

Only the last was built. The verdicts on the two before it come from how etcd's loop works.

## The bypass

Once a write is 80 ms late, all coordinators already time a flush and tell each other. They now also say when their last flush ended, and how long it took. If the root's own has lasted 60 ms, and a majority has meanwhile
made one in a quarter of that time, the root opens a bypass. It lies in the store's driver, so the protocol and its simulator see only a store that answers sooner.

| Danger | Guard |
|---|---|
| A write goes both ways | It is conditional on the exact head, as every repeat is |
| The peer's etcd is restarted alone, and acknowledges a write that is on one disk | A bypass is one connection, to a process that had the root's voters. It never connects again |
| The root's own member then shows an older head | Reads are ordered with the writes, until one has shown that the member has caught up |
| All disks slow at once, and the peers' words are older than that | A peer's flush counts only if it was made during the root's slow one |
| The peer hangs | The bypass ends after 0.5 s with no answer |

**The price.** After a single stall the leader is on another coordinator, and the root takes it back 1.5 s later. That wait doubles if stalls keep coming. Until then a commit takes one more round trip.
Writes through a bypass go one at a time, also between distant coordinators. A peer of release 0.7.0 does not say when it flushed, so it does not count as quick.

## Results

`bench/day/run --hosts 100 --hosts-in-memory --fault-s 1.3` had three slow-disk events with the bypass switched off, and then three with it on, on 32 quiet virtual cores. The hypervisor held the first run up for 78 s, and the second for 19 s.
Cells are the worst time of each event, in ms. The runs on four cores had a busy machine.

| | Without the bypass | With it |
|---|---|---|
| 100 hosts: the readers | 1,140, 1,050, 1,119 | 359, 322, 357 |
| 100 hosts: the healthy wait | 1,251, 1,138, 1,233 | 458, 383, 428 |
| 14 hosts on four cores: the healthy wait | 1,301, 1,299, 1,279 | 637, 514, 480 |
| The changes that those 14 refused | 20,869, 0, 0 | None |
| 6 hosts on four cores, at 5,000 a second: the healthy wait | About 900 | 249, 245, 255, 228 |

With 100 hosts neither run refused a change, or left a healthy host out of a wait. The 14 hosts overloaded their cores, and up to 13% of their waits left one out, as 16% did before. The root still moves after about a second.

Of the 250 ms, 80 pass until a write is late, 60 to 70 in timing the disks, and up to 70 in three TLS handshakes and the election, which the benchmark's `strace` slows. The rest is the backlog.
That is less than the wait for a silent root, which now makes the day's p99.9 alone. So connecting ahead of time, which might save 40 ms, was not built.

## What we got wrong

The first version went by the flush time that peers already sent. That time remembers a slow spell for 10 s, in order to lengthen timeouts. So when the next root's disk slowed within those seconds, no bypass opened, and changes waited 1 s again.
