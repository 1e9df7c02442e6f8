# Crypto queues with callbacks filled `/dev/shm`, and aborted the program

**Found by** a tester of [the fix that left it](crypto-queues-fill-shm-with-domains.md).

**Symptom.** With 16 queue pairs in 64 MiB, the first burst ended the program.

**Cause.** DPDK brings an id online that it never registers. That call made the domain before it looked at the registration.

**Fix.** It looks first.

**Test.** `tests/cases/api/crypto-callbacks-fill-shm-and-abort`.

**Cost.** None.
