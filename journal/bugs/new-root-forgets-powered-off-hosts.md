# A new root forgot which hosts were powered off, and gave the program a new address

**Found by** A reader of the code.

**Symptom** With takeovers between failures the fencing program ran for 7 of 8 hosts. After an edit of the cluster file
it was given another machine's address for an old incarnation.

**Cause** The hosts were counted in one root's memory, and the address came from the present file.

**Fix** The ledger lists hosts that the program has powered off, until they join again. A `Join` carries the machine's
address, and the program is not run if the file now gives another.

**Test** `ProtocolRoot.ALaterRootKnowsWhichHostsTheProgramHasPoweredOff`, and
`tests/cases/members/fence-program-given-new-address`.

**Cost** New fields in format 3. A host that has not joined under this release is fenced only by hand.
