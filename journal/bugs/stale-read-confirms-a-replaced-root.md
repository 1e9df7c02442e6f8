# A stale read of etcd confirms a root that has been replaced

- **Found by:** reading [etcd's report 20418](https://github.com/etcd-io/etcd/issues/20418), and the fix for it.
- **Symptom:** Not seen in a cluster. On etcd 3.4.23, a leader whose two followers were paused answered a linearizable read, once the test gave it the two late messages that a pause can leave behind.
  A root took such an answer as proof of its office. Running the fencing program, reporting `log-lost`, confirmed answers and a host's staleness all rest on that proof.
- **Cause:** etcd repeats a slow read's question under the same name. A late answer to the first copy then counts for the second, and releases every read that was queued before it.
- **Fix:** Only a request that passes through Raft's log confirms the root. A commit does. While no commit is under way, the root's probe has a step that deletes a key which does not exist, so etcd logs it too. `gracetree down` reads the log's end in the same way.
- **Other reads:** A stale read shows the member's own applied state. That never goes back, and a member serves clients only after it has applied a proposal of its own.
  So the archiver, the check for damage and the head that a coordinator reads at its start are still right. A standby's reads only choose when to claim, and the claim is conditional.
  The supervisor's and the elector's reads only choose when to act, and Raft decides each of those actions.
- **Not chosen:** Reading twice, since a pause can leave any number of late messages. Requiring a fixed etcd, which Debian does not have.
- **Test:** `Elections.AnOrderedReadIsNotAnsweredWithoutAQuorum` on a real etcd. The simulator's store gives stale reads, and catches the planted bug `trusts_a_plain_read`.
- **Cost:** An idle cluster of three coordinators flushes etcd's log five times a second. A busy one pays nothing.
