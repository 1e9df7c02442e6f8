# A dead caller's deletion of a busy table followed a later edit

- **Found by:** a tester of the fixes.
- **Symptom:** The caller died just after its last answer. An edit was confirmed, and the table was deleted after it.
- **Cause:** Nothing held the writers while the server asked, so for a table that was never still it settled for a prompt answer.
- **Fix:** After three questions the deletion goes the way of a load, as the switch to an empty file. The root then holds the writers for the last answer.
- **Test:** tests/cases/remote/killed-callers-deletion-follows-an-edit.
- **Cost:** The deletion of a busy table waits its turn among loads, and is refused where they are. The coordinators write an image of the table first.
