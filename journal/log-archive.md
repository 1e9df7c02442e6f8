# Keeping the log out of etcd

## The problem

Frees must flow within 2 s of a restart. With 300 MB of log, restarting all three coordinators took 3.8 to 7.2 s, and the
log may reach 768 MiB. etcd indexes its whole database twice as it starts, and [a restarted member](etcd-restart.md) is
sent all of it before it votes. No setting changes either.

## Options

| Option | Verdict |
|---|---|
| Restart members from their own disks | Saves the copy but not the indexing, which with the election took 2.1 s for 400 MB. A lone restart must still copy |
| Trim the log sooner | Needs a checkpoint every second or two, and a 12 GB table cannot give one. A silent host stops trimming anyway |
| Start an empty etcd, and refill it in the background | The head and the last batches must first come out of the old one |
| Have the keepers write out the batches that they are sent | No reads from etcd, but a keeper skips what a checkpoint covers, and stops while it writes one |
| **Each coordinator copies batches from etcd into a local file, and etcd forgets them** | Chosen |

Only the last was built. It lies wholly below the store's interface, so the protocol and the simulator did not change.
It is not consensus: a batch is copied only after etcd has committed it, and never changes. The file is the SQLite store
that one-host systems already use.

## Why nothing is lost

A batch leaves etcd only once two archives have flushed it, and every archive that keeps up has. That is the same two
disks as before. A coordinator that was away or wiped votes at once, but is not ready until it has copied what it lacks, so
an operator who waits for `standby` before the next disk is still safe. After absences no archive need be whole; each fills
its gap from whichever peer has it.

## Results

Old and new in turn, three times, on 20 shared cores, with 200 MB of log and 50,000 records a second:

| | etcd holds the log | Archives |
|---|---|---|
| All three restart, until a new record is in force | 2.8 to 4.9 s | 0.6 to 1.2 s |
| The same, until all three serve | 7.6 to 9.7 s | 1.1 to 1.8 s |
| One restarts, until it serves | 1.4 to 7.2 s | 0.6 to 1.3 s |
| All three lose power, on one-core VMs | 3.8 and 4.7 s | 0.6 to 1.4 s |

The database stays at 15 to 30 MB. On one-core VMs the copying took about 3% of a standby's core, and did not move p99:
the median of each second's p99 was 46, 64 and 55 ms without it, and 49, 58 and 53 ms with it.

## What it did not fix

With the root back in 0.8 s, hosts that had also lost power took 2 s more to replay 120 MB. We guessed that the root
read the same pages for each host in turn, and made it serve the furthest behind first so that they share reads. That
was not enough: a cold archive gave 1.3 MB in 6 to 9 ms, one read at a time.

The log was long only because checkpoints waited for 128 MiB, even when one took a millisecond. Now a keeper writes one
after 8 MiB, unless the last took over a fiftieth of the time since. The measure is time and not size, since the
classifier's checkpoint of a generated table is small but scans all of it. The same blackout then took 0.9 to 1.5 s. The
runs above then had a p99 of 57, 71 and 59 ms, which we blamed on the extra flushes. It was noise. In turn on 20 one-core VMs,
p99 was 54, 83 and 51 ms with checkpoints every 128 MiB, 69, 41 and 47 at 8 MiB, and 52, 43 and 43 at 2 MiB.
[power-loss.md](power-loss.md) goes on from here.

## Takeovers with no fault

With checkpoints off, a one-core root lost its place a few seconds after a restart. Sampling its threads showed no idle time,
60 to 80% of it in the kernel, and none for its own keeper's applying. It was reading the whole log flat out for three keepers,
and its own piled up in memory. Nobody waits for a keeper, so we gave them a page every 50 ms.

In ten restarts side by side, with up to 500 MB of log, there were 12 such takeovers before and 2 after. Those two came 10 and
15 s after one restart, and paused frees for 0.7 s; their cause was not found.

That fixed rest held a fast machine to 19 MB a second, and the audit found a keeper still behind 7 s after a restart. The rest
is now eight times the last read, up to 50 ms, and an idle root takes none. On those VMs a read took 8 to 60 ms, so nothing should
change there, but they were not run again.

A database that an earlier release let grow never shrinks by itself, and each restart would copy it. Members defragment
it one at a time, while the other two have a quorum.
