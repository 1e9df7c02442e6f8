# After a link to the cluster file was replaced, `up` made a second authority

**Found by** a tester of [the fix for replaced links](replaced-link-starts-empty-twin.md). 0.4.0 has it too.

**Symptom.** The certificates are beside the link's target. After `sed -i` on the link, `up` found the data and issued a new authority for it.

**Cause.** Signposts led only to the data, and there were none if `state_directory` was absolute.

**Fix.** A relative `tls_directory` has signposts of its own.

**Test.** `tests/cases/operator/replaced-link-makes-second-authority`, with a relative and an absolute `state_directory`.

**On the way.** Refusing to make an authority for a cluster that has data would have stopped an operator who adds `tls_directory` to such a cluster.

**Cost.** One more hidden link beside a linked cluster file.
