# A test hid a rule's page from the compiler's thread

**Symptom.** `Room.BeginsCountingWithoutReadingTheRules` died of a segmentation fault once in CI, under ThreadSanitizer.

**Cause.** The test was wrong. It makes one rule unreadable for the whole process, while the replica's compiler may still be copying rules. With half a second's wait added, a debugger showed that thread at the fault.

**Fix.** The test ends the replica first. Its checks are unchanged, and with that wait it passed 60 of 60 runs.
