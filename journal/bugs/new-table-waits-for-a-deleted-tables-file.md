# A new table waited for a deleted table's file

**Found by** the long form of `unattended-day`, as a wait of 36 s after the root's machine was replaced. Release 0.7.0 has it too.

**Symptom.** A host applied nothing for 30 s, and held every free. The load said that a member was short of memory.

**Cause.** A table was deleted during its load, and the next new table waits for that build to end. The build was waiting for its file, which the other members
had dropped, since they reported the abandoned build as a shortage and so had the load refused.

**Fix.** Erasing a table makes its build forgo the file, and such a build counts as ready. The switch is then rejected, since there is no such table.

**Test.** `tests/cases/classifier/new-table-waits-for-a-deleted-tables-file`.

**Cost.** None.
