# A paused agent trusts a folder that was put back

**Found by** Trying [the keeper's bug](paused-keeper-marks-a-folder-that-was-put-back.md) on the agent's own proof. Release 0.7.0 has it too.

**Symptom** A confirmed change is lost with one old disk of three. The old disk forms a quorum with a coordinator that was away.

**Cause** An agent that has held etcd's files open restarts etcd in place. Files that were overwritten keep their inodes, so they pass. The only other guard is the last entry
that the agent saw applied, and etcd acknowledges more while its agent is paused.

**Fix** The agent has the kernel queue each close by a writer of etcd's newest file, from before etcd starts, as the keeper does. A folder is whole only if that file
is unchanged, or etcd was its one writer. A first fix asked the keeper instead, and so failed for an agent whose keeper had been killed, or that had none.

**Cost** Each coordinator's agent needs an inotify instance. Without one it has no proof, and rejoins.

**Test** The cases `paused-agent-trusts-a-folder-that-was-put-back` and `paused-agent-with-no-keeper-trusts-old-files`.
