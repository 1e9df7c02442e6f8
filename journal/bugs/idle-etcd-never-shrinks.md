# An idle etcd could keep a large, empty database

**Found by** `Etcd.ADatabaseThatWasOnceLargeIsShrunk`, which failed once in CI, on etcd 3.5.

**Symptom.** Two members shrank their databases, and the third never did.

**Cause.** A member shrinks when etcd says that under a quarter of its file is in use. etcd updates that figure only when it writes. After the last compaction, a member could go on
saying that 67 MB of 79 were in use, with one small key left. Presumably an open read had kept those pages from being counted as free.

**Fix.** If a large database still looks full 5 s after its last change, the member takes out one shortest lease. That makes etcd write twice, and changes no key.

**Test.** The same, unchanged, with 14 to 18 copies at once. Without the fix 4 of 14 had not ended after 32 s, and they were just those with a stale figure. With it all 72 passed, on 3.4 and 3.5, and 33 of them took out the lease.

**Cost.** At most one lease from each member when a cluster with a database of over 48 MiB falls idle.
