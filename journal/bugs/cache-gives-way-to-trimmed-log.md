# A host's cache that was the last copy gave way to a log that had been trimmed past it, or after a failed replay

**Found by** a reader of [the first fix](cache-gives-way-to-older-copy-of-log.md).

**Symptom.** The coordinators were put back to older copies while a host was off, and went on until they had trimmed their log. The host then
replaced the only copy of the lost changes and joined. Nothing was reported. A cache with one damaged byte was deleted in the same way.

**Cause.** The root judged a cache by the hash of its last batch, which a trim removes, so every trimmed cache was merely old. A failed replay deleted
the cache without waiting for any verdict.

**Fix.** The name of an empty file in `cached-log/` says which root's history the cache belongs to. The ledger remembers where each of its last 256
roots stopped, so the root can judge a trimmed cache by that name. A cache that cannot be judged, such as one of 0.6.0, is set aside and the host
joins. A failed replay waits for the verdict. A last copy then stays in place, and the host refuses the log until the log extends that copy or the
operator gives it up.

**Test.** `tests/cases/store/cache-gives-way-to-trimmed-log`, `LastCopies.*`, and `ProtocolCaches.ALastCopy*` in the simulator. Simulated hosts now stand by
their caches in every campaign, where a false `log-lost` is a failure.

**Cost.** One more rename and flush for each MiB that a host caches, in the background. A host with a damaged cache fetches no checkpoint before there
is a root. A cache that cannot be judged keeps its room until the operator deletes it.
