# A reader of 0.4.0 can fill the heap of a domain that is kept from 0.3.0

**Found by** a tester of the latest fixes.

**Symptom.** With such a reader attached and the host's agent restarted, a few loads that nearly fill the room stop the host with "the heap is full".
It holds every free, and ending the reader or restarting the agent does not mend it. With a reader of this release it does not happen.

**Cause.** From the code, not traced: 0.4.0's sweep walks only below the heap's frontier, so a replaced table's blocks in annexed spans stay live.
Presumably the restart makes the reader the process that sweeps.

**Fix.** The sweep that leaks is in the old program, so [format 4](../segment-format-4.md) shuts that program out.

**Test.** `tests/cases/classifier/old-reader-leaks-annexed-spans`.
