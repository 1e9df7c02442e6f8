# `down` trusted coordinators whose logs were deleted under them

**Found by** a tester of the fixes to `down`.

**Symptom.** After the three `etcd/` folders were deleted from running coordinators, `down` removed every replica, and `up`
served an empty table.

**Cause.** etcd and the agent run on with their open files, so the root confirmed the log and `holds_data` stayed true.

**Fix.** Whenever a coordinator is asked for its status, it looks that its identity, its log, its archive, its newest
checkpoint and its pinned files still have their names. If one has not, `holds_data` is false and `status` names it.

**Test.** `tests/cases/operator/down-trusts-deleted-etcd-folders`.

**On the way.** It sees a name that has gone. It does not see an older copy that is put in place under a running coordinator.

**Cost.** A few calls of `stat` for each status.
