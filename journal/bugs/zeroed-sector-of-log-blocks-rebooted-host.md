# A zeroed sector of a lone coordinator's log kept a rebooted host out

**Found by** a tester of [the fix for damaged batches](damaged-batch-blocks-rebooted-host.md). 0.4.0 has it too.

**Symptom.** A sector of `log.sqlite` that held only old batches, and part of SQLite's own structure, read as zeros. A host that had lost its memory stayed
`catching-up`, and the root stepped down about once a second: "database disk image is malformed". The next trim stopped every write.

**Cause.** The read failed as a whole, which the root takes for a dead store. SQLite cannot delete from that page either, and a trim's erasure is part of a commit.

**Fix.** When SQLite reports damage, and no system call has failed, the store copies each row that it can read into `log.sqlite.new`. A lost batch becomes an empty value, which
the root already treats as a damaged batch. Both files are then closed, the old one gets a second name, `damaged-log-*.sqlite`, and the copy is renamed over the first.
No request is served meanwhile, so at every step the name `log.sqlite` has the same head.

**Test.** In `tests/cases/store`: `zeroed-sector-of-log-blocks-rebooted-host`, `zeroed-sector-of-log-stops-trim` and `kill-while-damaged-log-is-copied`.

**On the way.** No copy is made if the head, the ledger or a batch after the ledger is lost, or SQLite's way to them. That is the loss of the only disk.
Of 25 sectors that were tried, 19 are survived, 5 are such a loss, and one [gave an empty table](damaged-index-of-log-gives-empty-table.md).

**Cost.** Writers wait for the copy, which needs as much room as the file. Requests to a lone log pass one more mutex.
