# An empty variable moved the default cluster file

**Found by** a tester of the operator's tools.

**Symptom.** An empty `XDG_STATE_HOME` gave each working folder its own cluster, and an empty `GRACETREE_CLUSTER` a filesystem error.

**Cause.** `default_cluster_file` asked only whether a variable was set.

**Fix.** Empty counts as unset, for `HOME` too. The library's other variables already did so.

**Test.** `tests/cases/operator/empty-variable-moves-the-cluster`.

**Cost.** A cluster that was made with an empty `XDG_STATE_HOME` now needs `--cluster gracetree/cluster.toml`.
