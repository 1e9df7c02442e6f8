# Running hosts can lose the root once all three coordinators have new addresses (open)

**Found by** a tester of the operator's tools.

**Symptom.** Running hosts can lose the root once all three coordinators have new addresses.

**Cause.** By reading, `Directory` takes the coordinators' addresses from the cluster file only at the start. Restarting the hosts' agents avoids it.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
