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

### The handshakes were five times too dear

Every host dials all three coordinators as it starts. A profile at 110 hosts showed each coordinator spending 0.2 s in TLS before it
even started etcd, since the coordinators' own messages wait among those handshakes. We expected the cost to be parsing certificates,
and were about to build a queue. But parsing was 0.09 ms of a server's 1.56. Most of the rest was the key exchange: the machines' OpenSSL
is set to prefer P-384, which has no fast code in 3.0. With agents offering X25519 first, the server's half took 0.32 ms.

**That change was made, measured below as "new", and taken out again.** Its only gain comes from overriding what the machine's
administrator has chosen, and a fixed list would also bring back a group that a system forbids, and drop the post-quantum ones of later
libraries. With stock settings X25519 is first anyway, so "new" should describe such systems; we did not run one.

Seconds from the last agent's start to the last host's first free, with old and new in turn. The new build also has the changes to
[etcd's restart](etcd-restart.md) of the same time. Slowed machines lose 60% of their core to a real-time thread.

| Hosts | Machines | Power losses, old and new | Median | Worst |
|---|---|---|---|---|
| 17 | Quick | 10, 10 | 0.48, 0.44 | 0.60, 0.68 |
| 110 | Quick | 7, 8 | 0.93, 0.76 | 1.00, 1.21 |
| 17 | Slower | 4, 5 | 1.29, 0.84 | 1.63, 1.15 |
| 110 | Slower | 8, 10 | 1.75, 1.38 | 2.82, 2.06 |
| 250 | Slower | 4, 4 | 7.3, 2.7 | Over 11, 4.2 |
| 17 | Quick, slowed | 10, 10 | 1.27, 1.10 | 2.19, 1.82 |
| 110 | Other quick ones, slowed; the key exchange alone | 4, 5 | 2.30, 1.46 | 4.91, 2.57 |
| 110 | Quick, slowed | 7, 8 | 2.83, 2.06 | 4.05, 3.01 |
| 110 | The same, 30 minutes later | 4, 8 | Over 9, 7.9 | No free before the next loss, in 2 and 2 |

Counted from the last coordinator's start, the slower machines' figures at 110 are up to 0.3 s more. In the last row the first
coordinator could not keep up with the load even before the first loss, and its etcd took up to 4 s to start alone, or once had not
started after 7. We do not know why those machines had become so slow; every build was hit.

### What was not kept

| Option | Verdict |
|---|---|
| Accept every connection at once, and shake hands with coordinators first | Built. In 15 losses on slowed machines etcd started no sooner, and the medians were 3.5 s without it and 3.1 with, in a spread of 2.3 to 5.7 |
| Shake hands on a thread of low priority | It could use only the 0.2 s for which etcd leaves the core idle, and on a starved machine links would time out. Not built |
| Guests form their tree before there is a root | Each still needs a checkpoint from a coordinator, and so a handshake, unless hosts pass those on too. Not built |

A host still costs each coordinator a little over 1 ms of CPU, most of it now outside TLS, so the time still grows with the hosts. Some losses
also have a host that joins 0.3 to 0.5 s after the rest, about a guest's period for asking again; what it had missed was not found. At
250 hosts the first free once came 2.2 s after the root, which is not explained either.

## What it costs

The root's agent takes 0.015 more of a core at 50,000 replacements a second, and etcd 0.01. Cells are p99 in ms, with old and new in turn.

| Machines | Replacements a second | Before | After |
|---|---|---|---|
| 20 one-core VMs | 50,000 | 60, 62, 61 | 57, 95, 65 |
| The same | 300,000 | Under 330, 306, 713 | 461, 10,500, 491 |
| One machine, a core for each of 9 members | 300,000 | 74, 99 | 98, 92 |
| The same | 600,000 | 327, 302, 331 | 281, 461, 348 |

The 10.5 s was no regression: [overload.md](overload.md) reproduces it in 0.2.0 too.
