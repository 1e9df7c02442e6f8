# After a link to the cluster file is replaced, `up` makes a second authority (open)

**Found by** a tester of [the fix for replaced links](bug-replaced-link-starts-empty-twin.md). 0.4.0 has it too.

**Symptom.** The data is beside the link, and the certificates beside its target. After `sed -i` on the link, `up` finds the data and issues a new authority for it.

**Cause.** Signposts lead only to the data, and `up` issues without asking whether the cluster already has any.

**Fix.** None yet. `up` could refuse to make an authority in `tls_directory` for a cluster that has data.

**Test.** `tests/cases/operator/replaced-link-makes-second-authority`, which is expected to fail.
