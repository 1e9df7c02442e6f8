# `rules lookup` said that a SYN matched a rule for established traffic

**Symptom.** Flags that were typed as a sixth word made no difference.

**Cause.** The command read its words as a record of a trace, whose sixth and seventh columns are ignored.

**Fix.** A typed packet has a parser of its own, which ignores nothing. It takes `tcp-flags syn` and the other terms of a rule. A bare sixth number is refused with
the way to give flags: in a pasted line of a trace it is a rule's number, so reading it as flags would be a guess. Trace files are read as before.

**Test.** `RulesCommand.ATypedPacketsFlagsCountOrAreRefused`, `Words.APacketHasOneValueOfEachTerm`.

**Cost.** None.
