# After an erasure by one name of a cluster file, `up` by another refuses (open)

**Found by** a tester of [the fix for moved folders](bug-moved-subfolder-starts-empty-twin.md). 0.4.0 starts.

**Symptom.** A link had another target before, or two links lead to one file. After `down --erase`, `up` by the other name says that the data may have been moved, and names a file to remove.

**Cause.** The erasure removes signposts only along the name that it was given. One that is left cannot tell erased data from moved data.

**Fix.** None yet. The erasure could leave word where the data was. The fix that causes this stays, since the bug before it served an empty table in place of confirmed rules.

**Test.** `tests/cases/operator/up-refuses-after-erase-by-another-name`, which is expected to fail.
