# `status` did not show that a replica was behind a damaged batch

**Found by** a tester of [the fix for damaged batches](damaged-batch-blocks-rebooted-host.md), as a lead.

**Symptom.** The only coordinator showed `root` and its host `catching-up`, for good. Only one line of the agent's log gave the cause.

**Cause.** The root did not put it in its status, and the text of `status` on another member left out the root's own problem.

**Fix.** While a member waits before the damage, the root's status names it and the batch. Every member's `status` prints that under `root`.

**Test.** `tests/cases/operator/status-hides-damaged-batch`.

**Cost.** None.
