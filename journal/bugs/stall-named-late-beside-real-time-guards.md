# Real-time readers that use guards delayed a report

**Found by** a tester of the host library.

**Symptom.** A stall was named after 2.3 to 2.7 s.

**Cause.** Only safe points [marked a real-time reader's core](stall-named-late-beside-real-time-readers.md), so the stall detector stayed behind
a thread that looped over guards.

**Fix.** A guard does so too, whenever it leaves its inlined path. The probes of the detector see to that four times a second.

**Test.** `tests/cases/host/stall-named-late-beside-real-time-guards`.

**On the way.** A detector that marked the core on which it woke late would have learnt it too late for that report.

**Cost.** A guard's slow path reads the clock at each end, and asks for the thread's policy every 100 ms. The inlined path is unchanged.
