# A table's threads took the caller's signals, cores and real-time policy

**Found by** a tester of the one-host library and own tables. 0.4.0 has it too.

**Symptom.** The program's handler ran on the thread of a `Compiler`, which was also real-time and pinned to its starter's core.

**Cause.** `Compiler`, `TableBuilder`, `Table::in_order` and the parsers started plain threads.

**Fix.** The compiler's is a service thread. The others come from `host::start_worker`. As service threads they could not have waited at the cap in a
switch, and an agent's staging would have lost its low priority. Parsers and encoders have no domain, and keep their caller's cores.

**Test.** `tests/cases/classifier/table-threads-take-the-callers-signals`.

**Cost.** A table is built on `housekeeping_cores`, so with few of those it takes longer. Not measured.
