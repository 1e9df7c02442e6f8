# A qsbr handler that went online ended the thread's section of another flavour

**Found by** a reader of the code, after [a related fix](qsbr-reads-freed-around-a-change-of-state.md).

**Symptom.** An offline qsbr thread read with the memb flavour, and its signal handler went online and offline. Up to 3% of the reads that met a
signal had their object freed. Release 0.4.0 has it too.

**Cause.** The handler changed the processor's mode while the call under it was halfway into a section.

**Fix.** A thread that goes online inside another call of the library opens an unplaced section, and leaves the processor alone. If it stays online,
its next quiescent state makes the processor busy.

**Test.** `tests/cases/api/qsbr-handler-ends-another-flavours-section`.

**On the way.** An interrupt would serve only a handler that goes offline again before it returns.

**Cost.** Such a section is not named if it stalls.
