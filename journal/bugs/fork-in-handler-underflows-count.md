# A child lost the section in which a signal handler had forked

**Found by** a reader of the code.

**Symptom.** In the child, a grace period ended under the handler's section. Leaving that section then underflowed a count, which held every later one.

**Cause.** A section that interrupts another of the library's calls is not among the thread's open regions, which were all that the child kept.

**Fix.** Each thread counts such sections, and the child opens as many again.

**Test.** `tests/cases/api/fork-in-handler-underflows-count`.

**Cost.** None.
