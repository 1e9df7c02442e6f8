# `mlockall(MCL_FUTURE)` aborted the first RCU call

**Found by** a tester of the connectors.

**Symptom.** Under the usual `ulimit -l` an ordinary user's program ended with an `Error` that named `ulimit -v`.

**Cause.** The default domain's 22 MB counted against the limit on locked memory.

**Fix.** If the limit refuses it, a domain with no heap grows an unlocked mapping to its size. Other domains throw, and name
`ulimit -l`.

**Test.** `tests/cases/api/locked-memory-aborts-first-use`.

**On the way.** A domain of very few places still takes over 5 MB, most of it for service threads.

**Cost.** That domain's records can then be swapped out.
