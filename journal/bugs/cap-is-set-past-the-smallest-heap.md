# Two checks looked past the smallest heap

**Found by** The testers of the protocol and of the operator's tools, by reading.

**Symptom** `settings set retired_limit_bytes` took a cap that the log then lowered silently. And a load could pass a silent host whose heap cannot hold it.

**Cause** The first went by the asked member's own heap, and the second only by the size of the host's `/dev/shm`.

**Fix** Both go by the heaps in the log.

**Test** `tests/cases/members/cap-is-set-past-the-smallest-heap` and `ProtocolLoad.IsAbortedIfASilentHostsHeapIsTooSmall`.

**Cost** None.
