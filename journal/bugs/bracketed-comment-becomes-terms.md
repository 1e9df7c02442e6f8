# A typed comment in square brackets was split into terms

**Found by** a tester of the clients and connectors.

**Symptom.** `rules replace 10 comment "[dns,ipv6]"` made the rule match all of IPv6. Other such comments lost their brackets.

**Cause.** CLI11 reads `[a,b]` as a list wherever extra arguments are allowed.

**Fix.** Every command takes its positional words as they were typed.

**Test.** The case of this name, which failed before.

**Cost.** None.
