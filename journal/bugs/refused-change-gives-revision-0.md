# In a table of your own, a change that was refused at the cap gave revision 0

**Found by** a tester of the core and its connectors.

**Symptom.** `Result::revision` was 0, in C too, though it is promised at every refusal.

**Cause.** Only the `Editor` set it. `Writer` refuses without one when `settle` fails, when the lock times out, for notes that need a cluster, for a builder that was used, and after `fork()`.

**Fix.** Each of those refusals reads the table's revision.

**Test.** `TightChanges.EveryRefusalGivesTheRevision`, and the case of this name.

**Cost.** None for a change that is made.
