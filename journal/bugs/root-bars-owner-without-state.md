# Root's start of another user's cluster barred that user, if `state/` was missing or empty

**Found by** a tester of the operator's tools.

**Symptom.** `sudo gracetree up` or `agent` was not refused. The owner's `up` then failed on root's folders.

**Cause.** Only the owners of folders that existed were checked.

**Fix.** Root makes no member's folder if one other user owns both the cluster file and `state_directory`. On loopback, the folder in which `state_directory`
would be made stands in for a missing one. Root's own cluster file in a user's folder still works, and so does every member that has run.

**Test.** `tests/cases/operator/root-bars-owner-without-state`.

**Cost.** To make a first start as root from such a file, give the file to root.
