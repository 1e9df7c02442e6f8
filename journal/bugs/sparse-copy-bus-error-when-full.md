# A sparse copy gave SIGBUS on a full file system

**Found by** a tester of segments.

**Symptom.** The writer died in place of getting `memory_full`.

**Cause.** Pages of zeros had become holes, and only the records were committed again.

**Fix.** The first opener of a copy, or of an earlier version, commits queues, spans, states, extents and regions, or refuses the
file.

**Test.** `tests/cases/host/sparse-copy-bus-error-when-full`.

**Cost.** That opening takes time in proportion to the data.
