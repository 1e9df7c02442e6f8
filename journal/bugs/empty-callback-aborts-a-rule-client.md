# An empty callback aborted the program

**Found by** a reader of the code.

**Symptom.** `RuleClient::submit` with an empty `Done` ended in `std::bad_function_call` on the client's thread.

**Cause.** `cluster::Client` skips an empty callback, but the rule client wrapped it in one of its own.

**Fix.** The wrapper skips it too.

**Test.** `Rivals.AChangeNeedsNoCallback`.

**Cost.** None.
