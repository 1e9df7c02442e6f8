# A killed writer leaked a block through another plugin's slot

**Found by** a tester of frees and the heap.

**Symptom.** Two blocks stayed allocated, and one was reachable.

**Cause.** Each copy of the static library had its own list of mappings, so the slot seemed private.

**Fix.** Every copy uses the first copy's list, which it finds by an ELF note, as it does the default domain.

**Test.** `tests/cases/host/plugins-leak-through-each-others-slot`.

**Cost.** A plugin that holds the library is never unloaded.
