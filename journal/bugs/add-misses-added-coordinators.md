# `coordinators add` fails with a file whose coordinators have all gone

**Found by** a tester of changes of coordinators.

**Symptom.** The command waits for its timeout, says "Connection refused", and asks to be run again, which cannot help. A host on that machine works, and `coordinators remove` goes through that host. A running `gracetree serve` that began with such a file fails in the same way, and so does `rules revert`.

**Cause.** `add_coordinator` dials only the coordinators of the cluster file.

**Fix.** The command starts from the newest list that a member on its machine has stored. A newcomer's file gets the root's list, also from `host add`, since a new host could otherwise know only of coordinators that have gone.

**Test.** The case of this name.

**Cost.** None.
