# A new root never reported a stall that went on

**Found by** A tester of stall reports.

**Symptom** After a takeover the root had no report of a reader that had stalled over 5 s earlier.

**Cause** A stall's notice was kept only while that reader held the oldest waiting change.

**Fix** A notice of a stall or of nesting is kept for as long as that processor stays in the same section.

**Test** `tests/cases/members/new-root-never-names-an-old-stall`.

**Cost** One snapshot of the domain a second, while a reader is stalled.
