# ThreadSanitizer reported a race in a correct program that defers frees

**Found by** the packaging tests, before any release had it.

**Symptom.** A program that was built for the sanitizer, on the ordinary library, got a report in `Closures::settle`. There was no race.

**Cause.** A shard's mutex had become a `BriefLock`. The sanitizer sees calls of a mutex from any code, but not the atomics of a library that was not built for it.

**Fix.** The lock tells the sanitizer of its order, as grace periods do.

**Test.** `swapper pairs`, in `tests/api/installed/checkers`. It failed ten times of ten without the fix.

**Cost.** Two branches that are not taken, which were not timed.
