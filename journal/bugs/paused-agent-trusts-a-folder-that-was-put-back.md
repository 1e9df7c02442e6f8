# A paused agent trusts a folder that was put back

**Found by** Trying [the keeper's bug](paused-keeper-marks-a-folder-that-was-put-back.md) on the agent's own proof. Release 0.7.0 has it too.

**Symptom** A confirmed change is lost with one old disk of three. The old disk forms a quorum with a coordinator that was away.

**Cause** An agent that has held etcd's files open restarts etcd in place. Files that were overwritten keep their inodes, so they pass. The only other guard is the last entry
that the agent saw applied, and etcd acknowledges more while its agent is paused.

**Why it is open** It was found too late to change the restart safely. The keeper already learns whether anything but etcd has written the newest file, and the agent could use the same watch.

**Test** The case `paused-agent-trusts-a-folder-that-was-put-back`.
