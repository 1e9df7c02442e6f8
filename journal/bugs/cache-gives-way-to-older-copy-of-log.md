# A rebooted host deleted the last copy of the table when the coordinators returned with an older log

**Found by** a reader of the code, and shown by a tester of storage.

**Symptom.** Every member rebooted, and the coordinators' folders were put back from older copies. The host deleted its cached checkpoint of 150,000
rules, and joined with one rule. Nothing was reported, and writers went on.

**Cause.** A cache that the log did not extend was taken for a useless one. But a cache holds only committed batches, so it proves a loss as a replica
in memory does.

**Fix.** The host restores its replica from such a cache. From there on the rules for replicas apply: the root reports `log-lost`, writers are refused,
and `rules list --local` saves the table. `down --drop-replicas` now marks hosts' folders too. Only with that mark does a cache give way, and it is then
kept as `N.abandoned` and `N.abandoned-log`. Nothing that is set aside replaces what was set aside before.

**Test.** `tests/cases/store/cache-gives-way-to-older-copy-of-log`, with three coordinators and with one.

**What was left.** [A log that was trimmed past the cache, and a replay that fails](cache-gives-way-to-trimmed-log.md).

**Cost.** Putting only the coordinators back on purpose now needs `down --drop-replicas` on the hosts, also after a reboot.
