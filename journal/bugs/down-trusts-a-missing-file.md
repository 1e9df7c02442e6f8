# `down` trusted a coordinator that had lost a loaded file

**Found by** a tester of the fixes to `down`.

**Symptom.** The file was deleted while the agent ran. `down` removed both replicas, and `up` failed for good.

**Cause.** The agent had the file open, and `down` reread only the names that were there.

**Fix.** A coordinator [looks for each name](down-trusts-deleted-etcd-folders.md) when it is asked.

**Test.** `tests/cases/operator/down-trusts-a-missing-file`.

**Cost.** As for that fix.
