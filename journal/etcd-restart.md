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
conditional on the head. The price is about 150 lines that read etcd 3.4's log format, which are needed anyway to compare
three stopped members by term and index. `Etcd.AWriteSurvivesWhenEveryDiskLosesItsCommitIndex` cuts each log just after an
acknowledged entry.

With a quorum running, a restarted member always removes its old self and joins as a learner with an empty folder. That
takes 0.2 to 0.6 s with a small log on loopback. From the removal to the promotion there are two voters, so a second
failure in that window means a cold restart, which needs all three machines. Trusting the disk would avoid that, but only
by being able to lose a write.

## Details that matter

- A new cluster starts the same way: three empty disks tie, and the first starts alone. One path serves both cases, and
  takes about 1 s.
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
- A learner was first promoted only once it answered clients. While it replays old changes of membership it can drop its
  link to the leader and lose its first proposal, and it then answers nobody for 5.8 s. That made one cold restart in three
  take 7 s. The leader's own check that the learner has caught up is enough.
- `--strict-reconfig-check` forbids changes for 5 s after a member connects, so it is off.

## The quota

etcd's quota is off. Once it trips, it refuses every write, including those that trim the log or fence the host that
holds it, and the file must be defragmented before the alarm can be lifted. The first design did that automatically. In a
test with a 16 MiB quota, a member's online defragmentation never returned and it stopped applying. The root already refuses
submissions at `log_limit_bytes` and exempts control records, so the quota added only that way to stick. With 200-byte
records at 50,000 a second the database levelled off at 169 MB after 20 s.
