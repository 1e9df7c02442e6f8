# Moving the root without a timeout

**Problem.** In 0.7.0 every change of root waited for a timeout, even when the cause was certain. A clean stop left its links open and silent while etcd stopped. After a kill, a standby still waited 275 ms, and the agents looked for etcd's leader for 200 ms.
A root whose flushes took 100 to 400 ms never moved, and three quarters of the changes were refused. No timeout could be shortened, because [that takes slow for dead](quicker-takeover.md).

**Design.** A standby acts at once on positive evidence, and otherwise waits as before. [The manual](../docs/internals/etcd.md#moving-the-root) has the behaviour.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What shows that a root has gone? | A majority of the coordinators each lost a connection to it, and failed to make another | One broken connection, since a starved root resets its links to both standbys. One standby's word, since a firewall that refuses one pair would make the two depose each other without end |
| Does the root follow etcd's leader, or the leader follow the root? | The root summons the leader, with a wait that doubles | A root that follows would move at each needless election, and those are common on starved cores |
| How is a live leader moved? | Raft's transfer, which first sends the successor the rest of the log | Standing at once, which loses if the successor's log is one entry short |
| How is a dead or slow leader replaced? | The first standby stands at once. The next stands 150 ms later, if its member has no leader and its disk is quick | Both standing at once splits the vote. A transfer would wait for the slow disk |
| When does the successor claim? | Once its member leads, or after 100 ms | Claiming during the transfer. etcd drops such a proposal silently. If the claim did get through, the old root could stop its etcd while that still led |
| How does the root know who is ready? | Each standby says so in its usual answer | An offer and an acceptance. A standby of 0.7.0 would not answer, so each stop would wait for a timeout |
| When is a disk too slow? | Its quickest flush of 0.7 s takes over 60 ms, and four times as long as a majority's slowest | The gauge that lengthens the timeouts, which counts starvation and distance as a slow disk |

The new words are fields of `Lead`, in a kind that a standby of 0.7.0 ignores. The simulator's scenarios run with three coordinators and with five, and each rule has a planted bug that one of them catches.

## Results

`bench/day/run --fault-s 2` ran three times on 32 quiet virtual cores, at 50,000 changes a second. With 6 hosts the two releases took turns. Each cell has the worst healthy wait of each run, in ms.
The healthy hosts' readers had every change no later than that. The runs include the backup parents, which account for the gain when a host is killed too.

| Event | 0.7.0, 6 hosts | Now, 6 hosts | Now, 100 hosts | Target |
|---|---|---|---|---|
| The coordinators restart cleanly, in turn | 474, 467, 469 | 99, 78, 59 | 83, 87, 93 | 100 |
| The root is killed with its etcd | 405, 407, 413 | 85, 74, 80 | 161, 132, 173 | 200 |
| The root and a host are killed | 1,006, 1,026, 1,035 | 106, 106, 137 | 143, 135, 144 | 250 |
| The root is paused | 549, 489, 539 | 550, 555, 512 | 501, 601, 610 | 600 |
| The root's flushes take 300 ms more | The root stayed, and 160,000 changes were refused | 1,070, 1,015, 891 | 1,221, 1,293, 1,123 | The root moves within 2 s |

No change was refused in the new runs, and the root left its slow disk after 0.9 to 1.2 s. The paused root missed its target twice with 100 hosts. Its floor is 450 to 550 ms of silence, depending on when the last heartbeat left, and then one takeover.
With 100 hosts, 6% and 9% of the waits during two of the slow-disk events left out a healthy host, as did 1% during one kill and one pause. We have not found out why.

A calm change was in force on the healthy hosts after 5.7, 5.6 and 6.7 ms at the median, against 6.3, 6.2 and 6.3. We did not separate what the root's place beside etcd's leader gains. [An earlier measurement](etcd-client.md) put it at 0.3 ms.

## What we got wrong

- The first rule for a slow disk accepted one slow flush that had ended 0.7 s before, because the disk is measured only while a call is late. It now needs an unbroken stretch of measurements.
- Under a light load the slow disk also delayed the root's probes. The root then stopped announcing itself, got no answers, and was replaced by timeout, while its etcd went on leading. The run at full rate did not show this, but the case did.
  Now such a root goes on asking the standbys, and any root takes etcd's leadership from a standby whose disk is slow.

## Not done

- A root whose etcd alone dies still waits for it to restart, or steps down after 1.2 s. [That was done later](bugs/root-whose-etcd-dies-keeps-its-office.md).
- A root whose database is due to be shrunk stays apart from etcd's leader. It could hand over and shrink instead.
- Commits still run one at a time. `gracetree-bench-etcd pipeline` measures what several in flight would gain. The root would need a second ledger, of what it has proposed, to build the next batch from. [It has one now](shorter-commits.md).
