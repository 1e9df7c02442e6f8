# A restarted archive vouched for a batch that it had never flushed

**Found by** A tester of the stores.

**Symptom** An agent was killed between a write to its archive and the flush. Its successor counted as a copy, the batch
left etcd, and after a power loss with one lost disk no coordinator had it.

**Cause** SQLite recovers committed frames from the page cache, and flushes nothing as it opens.

**Fix** The same as for [accepted-lost-after-failed-flush](accepted-lost-after-failed-flush.md): the archive is that
kind of store.

**Test** `tests/cases/store/archive-vouches-for-unflushed-batch`.

**Cost** As there.
