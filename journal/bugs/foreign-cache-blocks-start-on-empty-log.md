# A host with a foreign cache never joined an empty log

**Found by** A tester of the cluster's members.

**Symptom** After the only coordinator's disk was replaced, the host said "no coordinator offers a checkpoint from
position 0 on" for good, so the backup could not be loaded.

**Cause** The replay of the cache left the replica half restored, which only a checkpoint ends. None was written of an
empty log, and the log stays empty until a host joins.

**Fix** A coordinator writes and offers a checkpoint of the empty log when a member asks for one.

**Test** `tests/cases/store/foreign-cache-blocks-start-on-empty-log`.

**On the way** A first batch from every root would do too, but moves every position of a new cluster. The foreign cache
was still deleted, until [hosts came to stand by theirs](cache-gives-way-to-older-copy-of-log.md).

**Cost** None expected.
