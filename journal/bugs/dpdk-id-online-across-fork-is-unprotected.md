# A DPDK id that was online across `fork()` protected nothing in the child

**Found by** a tester of the host library.

**Symptom.** The child's writer freed an object that the child's reader held.

**Cause.** The child joined its parent's domain, where only the parent's place stood for the id.

**Fix.** A variable that turns up in private memory of another process, or at another address, is a copy. Its first call makes a domain of its own, with the same ids online.
At first a token from before the copy was then over at once, which `seeded-calls-match-the-real-libraries` found. Each id now records its last report, and such a token waits for those.

**Test.** `tests/cases/api/dpdk-id-online-across-fork-is-unprotected`.

**Cost.** That call reads the process's list of mappings. Tokens jump ahead in a copy.
