# Closures ran beside a static destructor that had computed in floating point for 15 s

**Found by** a tester of fixes.

**Symptom.** Pending deleters ran while the destructor computed.

**Cause.** [The probe](closures-run-beside-a-computing-destructor.md) read only the integer registers, which repeat in such a loop as in a spinning wait.

**Fix.** It also reads the SSE and x87 registers, or Arm's vector registers. It does not read what AVX and SVE add to those.

**Test.** The case of this name, with `double` and `long double`. The Arm code has not been compiled or run.

**Cost.** A spinning wait that counts in floating point gets its closures after 90 s, not 15.

**Later.** 0.8.0 [deleted this detector](../closures-at-exit.md). The case now checks that closures run only for a barrier.
