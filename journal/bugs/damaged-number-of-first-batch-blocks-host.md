# A bad bit in a batch's number kept a rebooted host out, while the root spun

**Found by** a tester of [the fix for damaged batches](damaged-batch-blocks-rebooted-host.md). 0.4.0 has it too.

**Symptom.** The first batch that a host needed seemed to lie past the log's head. The host stayed `catching-up`, the root used half a core, and its log named no damage.

**Cause.** The root dropped that batch as one still being committed, and found the rest sound. None fitted the host, so it read them again at once.

**Fix.** Each batch of a read must have the number that was asked for, or it is damage. The host then starts from a checkpoint beyond it.

**Test.** `tests/cases/store/damaged-number-of-first-batch-blocks-host`.

**On the way.** A read that a trim has overtaken rightly starts later, and is exempt.

**Cost.** None.
