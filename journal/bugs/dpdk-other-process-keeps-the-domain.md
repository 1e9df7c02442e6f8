# A DPDK process kept the domains whose ids another had unregistered

**Found by** a tester of fixes, as a lead.

**Symptom.** A primary makes tables and writes to them, and a secondary registers and unregisters the ids. `/dev/shm` filled, and a registration failed.

**Cause.** Only the process that unregistered the last id knew that the variable [was unused](dpdk-freed-variables-fill-shm.md).

**Fix.** The domain records that, in a word of its header that was padding. Every process then gives its handle up.

**Test.** The case of this name.

**Cost.** None.
