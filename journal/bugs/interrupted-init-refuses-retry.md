# An interrupted first `init` could not be run again

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** `init` was killed after it had made the authority. The same command then refused the folder as an earlier cluster's.

**Cause.** The cluster file came last, and the retry chose a new id. A kill just before `ca.crt` had its name gave the new cluster an authority with the old id.

**Fix.** `init` first writes `cluster.toml.first`, and renames it at the end. A retry takes that draft's id, and accepts an authority that bears it.

**Test.** `tests/cases/operator/interrupted-init-refuses-retry`, which kills `init` at each rename.

**Cost.** An `init` that fails leaves the draft.
