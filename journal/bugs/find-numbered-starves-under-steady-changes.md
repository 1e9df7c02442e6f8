# `find_numbered` starved under steady changes

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** With 200,000 rules of one number and 5,000 unrelated changes a second, the call did not return, and its section held every free.

**Cause.** The finders started again whenever 64 versions had been unlinked during their search. Only [lookups](lookup-starves-under-steady-changes.md) had a way out.

**Fix.** `find_numbered` and `find_matching` try again as a lookup does: with a `LongView`, and then by asking for staging.

**Test.** The case `classifier/find-numbered-starves-under-steady-changes`.

**Cost.** A finder that fails three times makes replacements slower for a while, as a lookup does.
