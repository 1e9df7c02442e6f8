# A handler could nest only 16 sections

**Found by** a tester of the clients and connectors.

**Symptom.** The 17th aborted the program.

**Cause.** Each took an interrupt of its own.

**Fix.** Only the outermost does.

**Test.** `tests/cases/api/handler-nesting-17-sections-aborts`.

**Cost.** None expected.
