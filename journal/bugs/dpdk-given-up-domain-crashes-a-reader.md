# A DPDK domain is unmapped under a paused reader (open)

**Found by** a tester of fixes.

**Symptom.** A worker is paused inside `rte_rcu_qsbr_quiescent`. Another thread unregisters its id from over eight variables, and opens more. The worker then crashes. 0.6.0 crashes on that program too, elsewhere.

**Cause.** [Giving up unused domains](dpdk-freed-variables-fill-shm.md) waits only for writers.

**Fix.** None has been tried. A variable could count as used if another thread unregistered an id that was online.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
