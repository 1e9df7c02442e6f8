# `up` through a symbolic link to the cluster file started an empty twin of the cluster

**Found by** a tester of the operator's tools.

**Symptom.** With the cluster file linked into another folder, `up` through the link started the same id, ports and domains on an empty
`state/` beside the link. Changes that were confirmed there were missing under the file's own name. 0.4.0 has it too.

**Cause.** Relative paths started from the link's folder.

**Fix.** This cluster's data is looked for beside each link and beside the file itself, and data in
two places is refused. Certificates and programs are looked for beside the data, and then beside each link and the file. `down --erase`
removes the link and says that its target is kept. `up` and `init` refuse a broken link, which they used to replace with a new cluster.

**Test.** `tests/cases/operator/up-through-link-starts-empty-twin` and `tests/cases/operator/state-beside-link-still-opens`, and
`ClusterFile.ThroughLinksPathsLeadToWhereTheClustersFilesAre`.

**On the way.** That a `state/` exists says nothing, since the default folder may hold another cluster's. The members' identity files
decide.

A first fix put a new cluster's data beside the link's target: see `replaced-link-starts-empty-twin.md`.

**Cost.** None.
