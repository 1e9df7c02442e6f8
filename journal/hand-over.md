# Moving the root without a timeout

**Problem.** In 0.7.0 every change of root waited for a timeout, even when the cause was certain. A clean stop left its links open and silent while etcd stopped. After a kill, a standby still waited 275 ms, and the agents looked for etcd's leader for 200 ms.
A root whose flushes took 100 to 400 ms never moved, and three quarters of the changes were refused. No timeout could be shortened, because [that takes slow for dead](quicker-takeover.md).

**Design.** A standby acts at once on positive evidence, and otherwise waits as before. [The manual](../docs/etcd.md#moving-the-root) has the behaviour.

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
