# Restarting etcd in place, and simulating it

## The problem

No member voted from its old disk, ever. So with one coordinator away, a clean restart of a second, or a crash of its etcd
alone, stopped the cluster until the third returned, though no disk had been touched. And three losses of data in the last
release had been in this code, which only tests with a real etcd ran, a few schedules at a time.

## Proving a disk whole

| Option | Verdict |
|---|---|
| A mark of a clean shutdown | A backup taken after a clean shutdown has it too |
| Compare the log with the survivor's | The survivor may lack the write as well; the absent disk has it |
| **The agent has held the files open** | Chosen, for a crash of etcd. An open file pins its file system and its inode, and is told of failed writes |
| Tell a peer a token after etcd has ended | The agent's event loop has stopped by then, and a peer that is slow to answer leaves the token in doubt |
| **A token that a peer gave out earlier, flushed only after etcd has ended** | Chosen. A disk that has it is from after the end, and nothing is sent at shutdown |
| The same, with both peers as witnesses | Unsound. One vouches and forgets; the other, cut off, later vouches for the backup |

The most natural backup is of a cleanly stopped coordinator, so the seal must work once. The witness draws a new token
whenever a new asker appears, and answers the same asker the same way, since an answer can be lost.

## The state machine

`RestartMachine` says what to look at, is given what was seen, and returns one action. Coroutines would have kept the old
sequential code, but hide the state that the invariants are about. `restart-sim` runs three machines over a coarse model of
Raft, with every probe, question and action a separate step. It runs about 60 seeds a second, each with 160 faults.

It found three faults in the new code, after all 30 tests with a real etcd had passed:

- **A lost write, in 3 of the first 9 batches of 500 seeds.** "The same asker" first meant one life of an agent. An agent
  that had used its seal, and whose disk was then rolled back under it, read the same seal and was vouched for again. It now
  means one reading of the disk.
- One probe that failed for want of a descriptor reset the 15 s clock of a hung etcd, so rare failures hid a hang for good.
  Such time is now left out, and the clock is kept.
- One lost answer from a peer did the same. The old code had that fault too.

Eight planted bugs are each caught within 3 seeds. Random faults alone were not enough: three of the eight took over 200
seeds or were missed, until each seed also played a dead-end disk and a restored backup. The model has no snapshots and
no mute newcomer; the tests with a real etcd cover those.

Reading found two more. A failed write is reported to each descriptor once, so a second check passed; and a log file made
since the last probe was not held at all.

## Defragmenting

Debian's etcd can lose data if a snapshot arrives while it defragments, and a member that defragments falls behind, which is
when it is sent one.

| Option | Verdict |
|---|---|
| Only the leader defragments | It can be deposed meanwhile |
| Rejoin as a learner | It is sent the leader's bloated file |
| `etcdctl defrag --data-dir` | Another package, and another name in 3.5 |
| **Restart in place with the peer port moved, defragment, and restart again** | Chosen. Entries come over streams that the follower dials, and snapshots only to its port |

A flood leaves every member's file bloated, and the root's store is its own member. So 1.4 s after a flood the root stopped its etcd and
lost its place, and so did each new root. Sending the root's requests to another member would cover every restart in place, but that
member may be a lone voter, whose word is on one disk. Now the root's member does not shrink; it only hands on etcd's leadership, since
joiners copy the leader's file. The others wait until the space has been unused for 5 s.

## Slow starts

On starved cores no root lasted for 120 s, for two reasons. etcd 3.4 starts its periodic compactor before its server, and crashes if a
period passes in between. A longer period would leave more for each restart to copy, so the root now asks for a compaction after each probe.
And a start that took 15 s was cut short as a hang. Doubling that patience would still waste the first start. Instead the time that etcd's
threads wait for a core, which the kernel counts, is left out, up to three quarters of it. A stopped or deadlocked etcd waits for none.

## Three suspicions

`filled` was indeed never reset, so a coordinator whose archive had been set aside still showed `standby`. Beside it, any
failed read counted as damage, and each archive that was set aside replaced the one before. Damage in the middle of the last
log file was indeed read as its end; a cold restart would then have cut the file there. It is now torn only if a sector of
the bad record is blank and no flushed record follows.

## What still pays

`gracetree-bench-etcd cold --seconds 1.5 --rounds 5 --bytes 20000` and `heal --rounds 7`, on an otherwise idle 32-core AMD
EPYC virtual machine, with each part switched off in turn and all variants running at once. Milliseconds; the medians of three
runs.

| Without | Until one serves | Until all three serve | Kept |
|---|---|---|---|
| Nothing | 436, 415, 429 | 1297, 1185, 1326 | |
| The hastened election | 847, 932, 927 | 1612, 1183, 1414 | Yes |
| The cut of the log at its snapshot | 554, 548, 530 | 1357, 1421, 1328 | Yes |
| The second start | 400, 351, 400 | 6190, 6144, 6174 | Yes; it is now an ordinary restart in place |
| The third member's pause | 449, 445, 448 | 841, 951, 727 | Yes, on old evidence: it is for one-core coordinators with hosts returning, which this does not run |

Redialling no longer shows in the median time from a heal to a quorum: 611, 462 and 580 with it, and 519, 701 and 556 without.
The worst of 21 splits was 741 with it and 1002 without, as the worst was 0.3 s better when it was [first
measured](etcd-restart.md#healing-a-split). It stays for that, and is the first candidate for removal. The lone voter's promoting and
removing is for safety, not speed, so it was not switched off; it is now 12 lines of the state machine.
