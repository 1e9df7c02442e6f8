# `coordinators add` fails with a file whose coordinators have all gone (open)

**Found by** a tester of changes of coordinators.

**Symptom.** The command waits for its timeout, says "Connection refused", and asks to be run again, which cannot help. A host on that machine works, and `coordinators remove` goes through that host. A running `gracetree serve` that began with such a file fails in the same way, and so does `rules revert`.

**Cause.** `add_coordinator` dials only the coordinators of the cluster file.

**Fix.** None has been made. The command could use the list that a member on its machine has learnt, and write that into the newcomer's file.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
