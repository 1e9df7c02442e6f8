# A DPDK id that goes offline while another thread unregisters it holds tokens, from its next registration to its next call (open)

**Found by** a tester of fixes.

**Symptom.** A DPDK id that goes offline while another thread unregisters it holds tokens, from its next registration to its next call.

**Cause.** By reading, the unregistration stores `awaits_in` after the id's own thread has cleared it.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
