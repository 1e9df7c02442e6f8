# A DPDK daemon aborted once its parent had exited

**Found by** a tester of the host library.

**Symptom.** `register` failed, and `synchronize` ended the program.

**Cause.** The parent removed the domain as its last user, and the child might not make another.

**Fix.** In private memory the child [has a copy](dpdk-id-online-across-fork-is-unprotected.md). In shared memory it makes the domain anew, once the lock on `/dev/shm` proves that no process has the old one. A process with another `/dev/shm` is still refused.

**Test.** `tests/cases/api/dpdk-daemon-aborts-after-its-parent-exits`.

**Cost.** That refusal comes after 5 s, since a user that is exiting looks the same for a moment.
