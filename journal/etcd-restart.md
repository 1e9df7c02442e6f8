# Restarting etcd without trusting its disk

A member with a proof that its disk is whole now [restarts in place](etcd-in-place.md). The rest of this entry holds for one without.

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

## Disks from a dead end

The choice above was unsound, and stood for two releases. The audit had a member restart alone and die a few times, then start
once with an empty disk, so that the others went on and accepted 5,000 records. When its own disk came back, its term 6 beat their
term 3, and they discarded their logs. We had taken over Raft's comparison without its premise, that a majority votes on each
term. A lone member votes for itself. The same can happen with no lone restart: two members elect one at term 9, and the third,
which never heard of it, later forces term 9 too.

| Option | Verdict |
|---|---|
| Rank a disk by its last client's write, or by the root's epoch | An unacknowledged write on the dead end still counts, and a root can keep its epoch through a restart |
| Number the restarts by the wall clock | Clocks are set back |
| Let two disks outvote one | Needs to know which history each belongs to, so a number anyway |
| A generation in a file beside each etcd folder | A joiner must copy it before it votes, and older tenders would not compare it |
| **A generation in the term's upper half** | Raft carries it to joiners, and the comparison stays as it was |

The number must be new even if the disk that used the last one is gone, so the other two record it before it is used, as in the
first phase of Paxos. Our first sketch had each waiting member raise a counter of its own, and took the largest. That reuses a
number when the starter dies before the others have seen it start. A proposal is also tied to the other two's spells of waiting,
or a member that came back with a better disk could have used the same one meanwhile.

etcd founds a cluster only at term 1, so a new cluster is stopped at once and restarted like any other.

## Who removes a dead learner

etcd 3.4 takes one learner at a time, so one that dies blocks the third member. That member used to remove it, once its tender failed
to answer. The audit cut the link between the two joiners: the first was promoted while the second waited for its answer, and was
then removed as a voter. The lone member left went on serving, and 1,738 accepted records went with its disk.

| Option | Verdict |
|---|---|
| Stop serving when the list shows one voter | Done as well, but it is polled, so records pass meanwhile |
| Never remove another's learner | Safe, but two healthy coordinators would wait for the third |
| The lone voter removes it, and serves only afterwards | The learner can promote itself, serve and be removed. Its disk then ends with its own removal, which etcd cannot restart from |
| **The lone voter both promotes and removes** | One thread decides. After a call whose outcome is unknown, it never tries the opposite |

With two voters or more, a member only ever removes its own former self, and promotes itself.

## Whether a folder votes

A joiner wrote a mark in its folder when the leader listed it as a voter. Killed just then, its own disk still said learner. The audit
also lost the leader's disk, so that folder ranked first, displaced the good old one, and made `--force-new-cluster` panic for ever.
Marking later would have opened the opposite gap, a voter's folder with no mark. So the mark is gone: a folder votes if its snapshot
or a later entry says so. Every write that it helped to accept comes after that entry.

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

## A second failure during the restart

The audit killed a coordinator while the others were joining a restarted etcd, and frees took from 2.3 s to over 6 s after
its return. For about half a second two members vote, so that death takes the quorum, and all three must stop again. Every
wait on the way was a timeout, and they added up: 3 s for a promotion, 3 s for a second start, 3 s for an election.

To find the rest, a throwaway driver killed one to three coordinators, then killed or paused more within a second of their
return, 14 times a run. Each row adds to the one above. The time is from the last return to the next free.

| Step | Runs over 2 s | Longest |
|---|---|---|
| A joiner gives up between calls, once a voter is seen waiting | 3 of 18 | 2.6 s |
| Calls ask the same while they wait; a member stays waiting until it has seen a quorum itself; no pause after a first failure | 1 of 18 | 2.05 s |
| The election is hastened until it is won; a root that lost only its store claims again at once | 0 of 20 | 1.1 s |

**Shorter timeouts were not an option.** A one-core coordinator that is sending its database does take a second to answer, and
giving up on it starts the copy again. A tender that says it is waiting is certain knowledge, where a timeout is a guess. We
first checked for that only between calls, and the audit's run passed; but the joiner spent up to 2 s inside two of them. On
real machines the sponsor's death is no help either, since a power loss resets no connection.

**The lost election.** Between 1 and 5% of starts took 0.4 to 0.8 s instead of 0.06 when restarts came close together. The log
then holds the last restart's changes of membership, and the member lists one voter for a moment while it replays them. Told to
campaign then, it became a candidate among two, and a candidate ignores the message. Repeating it would not have been enough,
so a granted vote follows, which makes it count again. The slowest of 880 starts went from 0.81 s to 0.13 s.

**The root's turn.** A root that steps down goes last among the claimants, 0.85 s later. That suits one whose disk is full. One
that lost the store fell silent 0.65 s before, so the others have had their turns; and when its etcd is back, it may be the only
one that answers clients.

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
