# A passed writer's old block was freed without its gate

**Found by** reading the code, and then reproduced by pausing a writer at its swap.

**Symptom.** In a table of your own, a replacement with `Disposal::gate` could have its old block freed while the gate was closed. A reader that only the gate
protects, such as one on another machine, could then read freed memory. A cluster's tables have one writer, and were not affected.

**Cause.** To pass a writer that is paused before its swap, the next writer puts a copy in the rule's place. It retired the first block with no gate. The paused
writer then tried again, and its gate held only the copy.

**Fix.** A lane states its swap's gate, and whoever passes it retires the block behind that gate. Making the others wait, as they do for `keep_old`, would
have let any paused writer with a gate stop them all.

**Test.** `WriterLocks.ABlockThatIsCopiedToPassAPausedWriterWaitsForThatWritersGate`.
