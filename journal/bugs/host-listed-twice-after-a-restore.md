# `rules counters` named a joined host as missing after a restore

**Found by** a tester of the operator's tools.

**Symptom.** A host was removed and added again, and the coordinators' folders were then put back. The host joined, but stayed in `missing_hosts`.

**Cause.** The log listed it under its old id too, and that one was asked as well.

**Fix.** A name that has joined is asked only under the ids that it has joined with, and one that has left under its highest.

**Test.** `tests/cases/operator/host-listed-twice-after-a-restore`, which failed before.

**Cost.** None.
