# A load that had room waited for frees that it had made

**Found by** a tester of [the capacity rule](../capacity.md). No release has it.

**Symptom.** Behind a stalled reader, in a heap full of scattered rules, a small load was refused after 10 s with "too small a heap".

**Cause.** The host used its slack only if some free was already held. Otherwise it dropped its compiled forms, and then waited for those frees.

**Fix.** A host with slack builds at once any load that has room, unless its last build was short.

**Test.** None isolates it. `scattered-heap-refuses-a-small-load-in-a-stall` covers the path.

**Cost.** Compiled forms stay during such a load.
