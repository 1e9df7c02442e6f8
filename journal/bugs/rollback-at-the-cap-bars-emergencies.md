# After a rollback at a full log, every emergency edit was refused

**Found by** A tester of the cluster.

**Symptom** With a host silent, a load, a full log and a rollback, the first `--emergency` edit got "the log is full".

**Cause** Each held file but the newest counts as log. A switch made the file before it count at once, and that took the emergencies' sixteenth.

**Fix** For emergencies, files do not count until the log has grown by a sixteenth of its limit since the last switch. The log itself still stops at the limit.

**Test** `tests/cases/members/rollback-at-the-cap-bars-emergencies`.

**Cost** The log and those files may pass the limit by that sixteenth, and by another after a restart.
