# Restarting etcd without trusting its disk

## The problem

Raft assumes that a member remembers what it acknowledged. A coordinator restored from an older disk does not, and
nothing on the disk says so. With a write on members A and B, B rolled back and C behind, B and C elect a leader without
the write.

## Options

| Option | Verdict |
|---|---|
| Restart each member from its own disk | Loses the write above |
| Restart all three, and let only the most advanced campaign | The election timeout is fixed for a process's life, and it sticks if an old disk has an old member id |
| `etcdctl snapshot restore` from the database file | The file trails the write-ahead log by up to 100 ms of accepted writes |
| `--force-new-cluster` on the most advanced | Discards entries past the commit index on disk, which etcd does not flush before it acknowledges |
| The same, after appending a record that commits the whole log | Chosen |

Committing entries that nobody acknowledged is harmless: their outcome was unknown to the root, and every commit is
conditional on the head. The price is about 250 lines that read etcd 3.4's log format, which are needed anyway to compare
three stopped members by term and index. `Etcd.AWriteSurvivesWhenEveryDiskLosesItsCommitIndex` cuts each log just after an
acknowledged entry.

With a quorum running, a restarted member always removes its old self and joins as a learner with an empty folder. That
takes about half a second, since [the log is kept out of etcd](log-archive.md). From the removal to the promotion there are two voters, so a second
failure in that window means a cold restart, which needs all three machines. Trusting the disk would avoid that, but only
by being able to lose a write.

## Details that matter

- A new cluster starts the same way: three empty disks tie, and the first starts alone. One path serves both cases.
- A lone voter would acknowledge from one disk, so the store is unavailable until there are two.
- A member keeps its old folder until the new one votes. A learner's folder is never chosen: it counted towards no write,
  and forcing a cluster of one learner leaves no voter.
- A tender must see the same answers from the other two twice running before it forces a new cluster, so that all three
  were stopped at one moment.
- etcd 3.4 drops one of two overlapping membership changes without an error. Two learners that asked together lost 1.5 s to
  the timeout in 5 of 9 starts; they now ask 100 ms apart.
- A running member first stopped after 3 s without a quorum, once the others answered. After a 4 s partition that was true
  at the moment of the heal, so a healthy member gave up its vote, and the next single fault forced a cold restart with
  frees halted for over 10 s. Now the time counts only while all three answer, and is 15 s if the others have a quorum.
- A learner was first promoted only once it answered clients. That made one cold restart in three take 7 s, for the
  reason under "The mute newcomer". The leader's own check that the learner has caught up is enough.
- `--strict-reconfig-check` forbids changes for 5 s after a member connects, so it is off.

## Within 2 s

The first version took 1.7 to 2.2 s with a small log. Stages under load on a shared 32-core machine, from the agents' logs:

| Stage | First, 400 MB database | Now | What changed |
|---|---|---|---|
| Read the disk, and agree | 0.3 s | 0.05 to 0.1 s | Only the files since the last snapshot are read, once, and only what follows it is checksummed |
| Start alone, and be elected | 2.1 s | 0.2 to 0.3 s | A small database; the log cut at the snapshot; no election timeout |
| A second member votes | 1.2 to 1.6 s | 0.15 to 0.25 s | A small database |
| A root claims and loads | 0.1 s, or 0.55 s more if it was not the last root | 0.03 to 0.1 s | The first sight of the head is no longer taken for a sign of life |
| The other two answer clients | 5 s later | 0.2 to 0.7 s later | A second start |

**The election.** A lone member waits 0.4 to 0.8 s to elect itself. A shorter timeout would last for the process's life,
and make it step down at every hiccup. etcd skips ahead only if it was already alone in its last snapshot, and then by
a random amount. So the tender posts it Raft's own `MsgTimeoutNow`, on the peers' port. A member may campaign at any time,
and if the message fails the timeout still runs.

**Restarting two members in place** would save the learner's 0.2 to 0.4 s. It is safe only if both disks agree on the last
change of membership, so the present path would have to stay as well. It was not built.

**The mute newcomer.** etcd serves clients only after it has applied a proposal of its own. We had blamed lost links.
The better fit is that a learner proposes as soon as it hears of a leader, and the snapshot that it is sent next already
includes that entry, so it never sees it and waits out a fixed 5.8 s. With a snapshot every 500 entries, both learners did
so at each of five restarts. They voted meanwhile, but could be neither root nor archive. Starting such a member a second
time, from a disk that has not left the tender's sight, takes 0.2 s.

## Healing a split

After a split of all three, etcd's streams sit in TCP's back-off until its own 5 s timeout. The worst splits are 2 to 3.3 s
long, which the tests of 4 s and 25 s had missed. Seconds from the heal to a new record in force, in network namespaces:

| Option | Splits | Median | Worst |
|---|---|---|---|
| Leave etcd alone | 28 | 1.0 | 1.8 |
| A 1 s `TCP_USER_TIMEOUT` on the sockets that it accepts | 28 | 0.5 | 2.3 |
| **Shut down the sockets that it has dialled to a silent peer** | 37 | 0.7 | 1.5 |

The second looked right, and was worse for splits of 1.5 s. The writer learns of a dead stream only by losing messages to
it, and a member without a leader sends one every 0.4 to 0.8 s. The reader, which dials, reacts at once.

## The quota

etcd's quota is off. Once it trips, it refuses every write, including those that trim the log or fence the host that
holds it, and the file must be defragmented before the alarm can be lifted. The first design did that automatically. In a
test with a 16 MiB quota, a member's online defragmentation never returned and it stopped applying. The root already refuses
submissions at `log_limit_bytes` and exempts control records, so the quota added only that way to stick.
