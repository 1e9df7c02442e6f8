# After the cap was raised, a healthy replica failed under it

**Found by** a tester of the operator's tools.

**Symptom.** With 16 MiB in the file and 400 MiB in the log, a host stopped applying at 326 MiB of held frees.

**Cause.** A domain's queues of frees were sized for the cap in the file.

**Fix.** A domain that is made for a member has queues for a quarter of its heap, the most that the cap can be. One that a reader or an earlier release made keeps its size until it is made anew.

**Test.** `tests/cases/members/raised-cap-fails-healthy-hosts-behind-a-stall`.

**Cost.** Up to the heap's size in address space.
