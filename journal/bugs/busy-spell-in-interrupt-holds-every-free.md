# A busy spell under an `Interrupt` left an idle processor in its section

**Found by** a tester of the host library, with a fuzzer of the processor's calls.

**Symptom.** After `busy()` and `idle()` under one `Interrupt`, every grace period waited for the idle processor. Release 0.4.0 has it too.

**Cause.** `busy()` took the section from the interrupt, and `idle()` left its end to the interrupt, which no longer owned it.

**Fix.** The interrupt keeps the section. Its exit already hands that on if the processor is still busy.

**Test.** `tests/cases/host/busy-spell-in-interrupt-holds-every-free`.

**Cost.** One load in `busy()`.
