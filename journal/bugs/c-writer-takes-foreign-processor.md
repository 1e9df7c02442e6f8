# `gracetree_writer_create` took a processor of another domain

**Found by** a reader of the code.

**Symptom.** The call succeeded, and the writer then allocated in the wrong heap.

**Cause.** Nothing compared the two domains.

**Fix.** It returns null, with the reason in `gracetree_last_error()`.

**Test.** `ClassifierFromC`.

**Cost.** None expected.
