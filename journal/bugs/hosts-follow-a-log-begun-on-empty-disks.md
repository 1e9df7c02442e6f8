# Hosts followed a log that was begun on empty disks

**Found by** a tester of the fix for [the lone coordinator](up-starts-empty-beside-a-replaying-host.md).

**Symptom.** Every machine rebooted, and the coordinators' disks were not mounted. The hosts joined with no rules and deleted their cached
checkpoints, which were the last copies. Every command exited with 0.

**Cause.** Only a replica in memory objected to a log that did not extend it. A cache gave way, and a host with no cache knew nothing.

**Fix.** A log's lineage is the hash of the batch with its first join. A host records that in its folder as it joins, and the root refuses a host
of another lineage and reports `log-lost`. Logs of earlier releases share one lineage, so nothing is migrated. `up` refuses before it starts anything.

**On the way.** Refusing only a log that nobody had joined needs no new field. But one new host would then name the empty log, and the rest would follow it.

**Test.** `tests/cases/operator/hosts-follow-a-log-begun-on-empty-disks`.

**Limit.** An older copy of the same log has the same lineage, and a cache still gives way to it.
