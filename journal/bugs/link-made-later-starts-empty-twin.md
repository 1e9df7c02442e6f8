# A link that was made while the cluster ran left no signpost

**Found by** a tester of [the fix for replaced links](replaced-link-starts-empty-twin.md).

**Symptom.** The cluster was started by its file's own name, and then used and stopped through a new link. After `sed -i` on the link, `up` started an empty twin.

**Cause.** Only an agent that started through the link left a signpost.

**Fix.** `up` and `down` leave one too.

**Test.** `tests/cases/operator/link-made-later-starts-empty-twin`.

**Cost.** None.
