# After one failed open the store was read-only for good

**Found by** A tester of the stores.

**Symptom** The only coordinator ran on, and refused every change with "attempt to write a readonly database".

**Cause** SQLite repeats a failed open as a read-only one, and reports success. The store wrote nothing as it opened.

**Fix** It now commits as it opens, and so fails at once. The only coordinator's agent exits with the reason, as for any
other failed open, and an archive is opened again 0.2 s later.

**Test** `tests/cases/store/failed-open-leaves-store-read-only`.

**Cost** None expected.
