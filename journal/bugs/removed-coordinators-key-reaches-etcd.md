# A removed coordinator's key still reaches etcd (open)

**Found by** the author of [`coordinators remove`](../changing-voters.md).

**Symptom.** After `coordinators remove`, the other coordinators' etcd and agents still accept the removed one's certificate. Whoever has its key can read and change the log. The command says so.

**Cause.** etcd accepts every certificate of the authority that bears the coordinators' name.

**Why it is open.** etcd can refuse only listed serial numbers, and nobody records every certificate that a coordinator was given. A name that changes with each removal would need a new certificate on every
remaining machine, which is what `certificates rotate` already does.

**Test.** The case of this name, which is expected to fail. `rotation-shuts-out-a-removed-coordinator` shows that a new authority helps.
