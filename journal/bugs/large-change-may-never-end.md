# A large change never ends if its writer loses its core in every try (open)

**Found by** a reader of the code.

**Symptom.** In a table of your own, a change does not return for as long as its writer is off its core for over 26 ms in each try, and another writer is busy.

**Cause.** Other writers pass a paused one after 26 ms, and undo its change.

**Fix.** None. Waiting longer for a writer that keeps losing breaks the promise of 26 ms. Keeping both needs the passer to finish the other's change, whose edits lie in that process's private memory.

**Test.** The case `large-change-may-never-end` is expected to fail.

**Cost.** None.
