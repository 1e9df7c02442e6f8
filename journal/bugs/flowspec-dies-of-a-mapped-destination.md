# One route ended the FlowSpec example

**Found by** a tester of the fixes, one of which had caused it.

**Symptom.** GoBGP prints an IPv4-mapped destination as `<nil>/104`. The example exited, and every rule lapsed.

**Cause.** The destination was read outside the handler that leaves a route out.

**Fix.** It is read inside.

**Test.** `tests/cases/classifier/flowspec-dies-of-a-mapped-destination`.

**Cost.** None.
