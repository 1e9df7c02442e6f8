# A destructor that waited for closures hung the exit

**Found by** a tester of the fix for closures at exit, before any release had the fault.

**Symptom.** A static destructor never returned if it joined a writer that was retrying at the cap, or waited for its deleters
without a barrier.

**Cause.** During exit no closure began unless a barrier asked for it.

**Fix.** Closures were held for 2 s, and then went on. [That was unsafe](closures-run-beside-destructors.md), so after 2 s the writer is now let past the cap instead.

**Test.** `tests/cases/host/writer-at-cap-hangs-exit`.

**On the way.** Releasing them only at the cap mended the writer, but not the other wait.

**Cost.** Such an exit takes 2 s. [The other wait hung again](destructor-waits-for-closures-without-a-barrier.md).
