# `pthread_cancel` during a call on a table aborted the process

**Found by** a tester of the one-host library and own tables. 0.4.0 has it too.

**Symptom.** With a cancellation pending, `Writer::apply` beside another writer, `~TableBuilder` and `~Compiler` aborted. `switch_to` was unwound
while the builder's thread used its stack.

**Cause.** Their sleeps, waits and joins were cancellation points, some under `noexcept`. So was the reading of the cluster file in `Table::create`.

**Fix.** Each holds cancellation off, or sleeps by a system call that cannot be cancelled.

**Test.** `tests/cases/classifier/cancel-in-a-table-call-aborts`.

**Cost.** None.
