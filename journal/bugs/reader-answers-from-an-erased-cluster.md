# After `down --erase` and `up`, a running forwarder answered from the erased rules

**Found by** a tester of the operator's tools.

**Symptom.** A reader had the host's domain open during `down --erase`. It went on giving the erased rule's action after a new cluster had called
another in force.

**Cause.** The domain only lost its name. Its word still admitted readers.

**Fix.** `down --erase` waits up to 3 s for processors that are reading, and otherwise names one and changes nothing. It then closes each domain to
readers, counts them again, and only then removes it. It names each domain that a program still has open.

**Test.** `tests/cases/operator/reader-answers-from-an-erased-cluster`.

**Cost.** Busy readers must be stopped before an erasure.
