# A zeroed sector of a lone coordinator's log keeps a rebooted host out

**Not fixed.** It gives no wrong answer, and the coordinator's replica keeps the rules.

**Found by** a tester of [the fix for damaged batches](bug-damaged-batch-blocks-rebooted-host.md). 0.4.0 has it too.

**Symptom.** A sector of `log.sqlite` that holds only old batches, and part of SQLite's own structure, reads as zeros. A host that has lost its memory stays
`catching-up`, and the root steps down about once a second: "database disk image is malformed".

**Cause.** The read fails as a whole, which the root takes for a dead store. It notes damage only in values that it is given.

**Why it is open.** Letting the host past that read is not enough. SQLite cannot delete from that page either, and a trim's erasure is part of a commit,
so the next trim would stop every write. A fix has to copy what can be read into a new file, safely against kills.

**Test.** `tests/cases/store/zeroed-sector-of-log-blocks-rebooted-host`, expected to fail.
