# An online DPDK id that another process registered was not waited for

**Found by** a tester. 0.6.0 waits if the id had been registered before.

**Symptom.** Until the worker's next call, a token was over under an id that was registered and online.

**Cause.** A registration brought the id online only if it was online in the caller's own view.

**Fix.** It does so for any view. The id first had a place in the registering process, [which broke in two ways](dpdk-registration-by-another-process-crashes-the-worker.md). Tokens now wait for its record until its next call.

**Test.** The case of this name.

**Cost.** If a worker dies online after its id was unregistered, a new registration holds tokens until the id is used or unregistered, as in DPDK.
