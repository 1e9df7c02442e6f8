# A callback that submitted during a close crashed

**Found by** a tester of the clients and connectors.

**Symptom.** `gracetree_rules_close` gave SIGSEGV. With `cluster::Client`, such requests never got a receipt.

**Cause.** The table was unmapped before the client ran its last callbacks, and the client looked for requests only once.

**Fix.** The client is destroyed first. It answers what its callbacks submit with `kNotMember`, in a loop, until they submit no more.

**Test.** `tests/cases/classifier/callback-submit-during-close-crashes`.

**On the way.** Answering inside the call would have recursed once for each change of a pipeline.

**Cost.** None expected.
