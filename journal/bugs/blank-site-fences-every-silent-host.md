# `fence_site("")` fenced every silent host that has no site

**Found by** The tester of the protocol, by reading.

**Symptom and cause** A host with no site has the empty name for one, so a program that passed an unset name fenced them all. The command never did.

**Fix** The call throws.

**Test** `PlayedAgent.IsNotAskedToFenceASiteWithNoName`.

**Cost** None.
