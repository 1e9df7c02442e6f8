# A paused agent trusts a folder that was put back

**Found by** Trying [the keeper's bug](paused-keeper-marks-a-folder-that-was-put-back.md) on the agent's own proof. Release 0.7.0 has it too.

**Symptom** A confirmed change is lost with one old disk of three. The old disk forms a quorum with a coordinator that was away.

**Cause** An agent that has held etcd's files open restarts etcd in place. Files that were overwritten keep their inodes, so they pass. The only other guard is the last entry
that the agent saw applied, and etcd acknowledges more while its agent is paused.

**Fix** Whenever etcd has ended, the agent waits for the keeper, and distrusts the folder if the keeper saw another writer or the files have changed since it looked.

**What remains** An agent with no keeper has only the old guards. That is a program's own agent without `gracetree_program`, or one whose keeper was killed too. The open case is `paused-agent-with-no-keeper-trusts-old-files`.

**Test** The case `paused-agent-trusts-a-folder-that-was-put-back`.
