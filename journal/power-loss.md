# Freeing again within 2 s of a power loss everywhere

## The problem

In one of four power losses on 20 one-core VMs, 4 of 17 hosts took 2.2 to 2.6 s to free again. Repeating it showed that this
was the lucky case: of 13 power losses at 50,000 records a second, 8 took over 2 s and one at least 5 s.

## Where the time went

Seconds, from the agents' logs on a common clock.

| Stage | Before | Cause | After |
|---|---|---|---|
| Agree on a disk, and start etcd alone | 0.3 to 0.7 | It replayed up to 500 entries, or 25 MB | 0.1 to 0.5 |
| A second member votes | 0.3 to 0.8 | It is sent the whole database, with 2 s of dead revisions | 0.25 to 0.6 |
| A root claims and loads | 0.1 to 0.45 | The third member's copy ran meanwhile | 0.05 to 0.2 |
| Hosts hear of the root, and fetch a checkpoint | 0.3 to 0.75 | They asked every 0.3 to 0.4 s, and a ninth waited 0.5 to 1 s for a file of 1 KB | Done before there is a root |
| Hosts fetch the log, and join | 0.3 to 3.5 | 8 MB or more, from the root, to eight hosts at a time | 0.1 to 0.45 |

## What each step gave

The last host's first free, at 17 hosts. The first two steps had warm disks, by a mistake in the set-up.

| Step | Seconds |
|---|---|
| Convoys, answers without polling, and turns by bytes | 1.2 to 2.3 |
| Restore while there is no root; checkpoints every 1 MiB; a smaller etcd | 1.1 to 1.5 |
| The third member waits 0.5 s | 1.0 to 1.3 |
| The same, in 18 more | 0.3 to 1.4, but 2.1 and 4.1 |
| Checkpoints stay fresh on a busy core; 17 more, on other machines | 0.6 to 1.25 |

**Convoys were not enough.** We expected the copies of the log to be the cost, and on one machine they were. On VMs all hosts
then finished together, but a single copy took 0.8 s: the root's core was also etcd's leader, sending its database twice.

**The two late ones** had restored from the first coordinator to answer, whose checkpoint was up to 27 s old. An early
checkpoint rested 50 times its wall time, and the root's keeper runs at a low priority, so that was mostly waiting. The cost is
now its CPU time, or an eighth of the wall time. A host also takes a newer checkpoint if the first was quick to restore.

**The third member's pause** is a trade. With it five restarts took 0.9 to 1.5 s, median 1.0, and without it four took 1.1 to 1.4,
median 1.3. It leaves two voters for half a second longer, when a second failure means another cold restart.

## Options not taken

| Option | Verdict |
|---|---|
| Always shrink the database before copying it | Cost 60 ms and saved about as much. It is done only when over 8 MiB would go |
| Keepers replay their own archives, and write a checkpoint at once | No log through the root at all, but it competes with etcd's start, and hosts must wait for it. Not built |
| Serve the log from a lone etcd member | Its last entries may be on one disk |
| Hosts keep the log on disk | A flush for each batch on every host |
| A guest joins only after its leader | No cycles as members move to their seats, but a slow restore would block a subtree. Counting depth already breaks them |

The simulator found one flaw. With a log longer than a leader's cache, its followers came back to a root whose places for guests
were taken for good, and restored twice. A full root now moves on any guest that has caught up.

## It still grows with the hosts

The simulator's time from the root to the last free is 0.22 s at 17 hosts, 0.25 s at 110 and 0.6 s at 997, and no machine sends
five copies of the log. On VMs that stage was 0.1 to 0.35 s at 77 hosts too. But the root came at 1.4 to 1.7 s instead of 0.55 to 1.1,
so the total was 1.6 to 2.0 s in five power losses, against 2.9 and 3.5 s before. In a sixth the last host joined
at 2.05 s, and its first free was not recorded.

Every host dials all three coordinators as it starts, and the one that restarts etcd becomes the root, so its core makes those
handshakes first or last. Leaving the authority's certificate out of them was the only cheap saving, and was not timed alone. The
cure is for guests to form their tree before there is a root, from their order in the cluster file. It was not built.

## What it costs

The root's agent takes 0.015 more of a core at 50,000 replacements a second, and etcd 0.01. Cells are p99 in ms, with old and new in turn.

| Machines | Replacements a second | Before | After |
|---|---|---|---|
| 20 one-core VMs | 50,000 | 60, 62, 61 | 57, 95, 65 |
| The same | 300,000 | Under 330, 306, 713 | 461, 10,500, 491 |
| One machine, a core for each of 9 members | 300,000 | 74, 99 | 98, 92 |
| The same | 600,000 | 327, 302, 331 | 281, 461, 348 |

The 10.5 s was not explained, and its logs were not kept. Those VMs were near their limit at that rate, so a slightly dearer root may be
enough.
