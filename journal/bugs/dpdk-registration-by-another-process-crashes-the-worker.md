# A DPDK worker crashed if another process unregistered and registered its id while it reported

**Found by** a tester of fixes.

**Symptom.** SIGSEGV in the worker. If the registering process ended before the worker's next call, a token was over under the id. 0.6.0 crashes too.

**Cause.** [The registration took the id over](dpdk-id-registered-by-another-process-is-unprotected.md), with a place and a `watch` of its own process, while the id's thread was using the record.

**Fix.** As in DPDK, being registered and being online are independent. Only the id's own calls put it in the tree or change its `watch`. Until the next of them,
tokens wait for the record of an id that was registered while online. A writer that finds such an id late for 1 s names it.

**Test.** The case of this name, which pauses the worker at each instruction of each call, and `dpdk-id-is-unprotected-once-its-registrar-ends`.
`Dpdk.ATokenWaitsForAnIdExactlyIfItIsRegisteredAndOnline` tries every order of six calls.

**Cost.** Once an id has been registered while online, each check of that variable that the tree allows also reads every id's record, as DPDK's does.
Until its next call, such an id is named only by a process that checks a token, and without its thread. If another process registered it and its own dies meanwhile, it holds tokens until it is used or unregistered.
