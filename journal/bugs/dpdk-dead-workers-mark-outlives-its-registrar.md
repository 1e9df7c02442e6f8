# A dead DPDK worker's online mark holds tokens after the next registration (open)

**Found by** a tester of the fixes.

**Symptom.** A worker unregisters its id while online, and exits. A successor registers it and exits without using it. Tokens then wait until the id is used. By reading, DPDK's library waits too.

**Cause.** Since the fix of `dpdk-registration-by-another-process-crashes-the-worker`, unregistering keeps the mark and drops the place by which a death is seen.

**Fix.** None has been made. The earlier fix stays, since it ended a crash and an early free. The idle place could be kept as a proof of life.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
