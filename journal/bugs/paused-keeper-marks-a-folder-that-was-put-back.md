# A paused keeper marks a folder that was put back

**Found by** Trying to break the keeper's proof, before any release had it.

**Symptom** A confirmed change is lost with one old disk of three. The old disk forms a quorum with a coordinator that was away.

**Cause** The keeper takes its fingerprint when it notices that etcd has ended, which may be much later. Files that were overwritten in place meanwhile keep their inodes,
so they pass. The only other guard is the last entry that the agent saw applied, and etcd acknowledges more while its agent is paused or late.

**Fix** The keeper has inotify queue each close by a writer. It makes no mark if the newest file has had a writer other than etcd, or still has one.

**Test** The case `paused-keeper-marks-a-folder-that-was-put-back`.
