# A proof that could not succeed delayed a join for a minute

**Found by** `HostMembership.AReplicasOwnProcessorsWorkBeforeTheJoin`, on a machine with many other clusters starting and stopping.

**Symptom** A restarted host logged nothing and did not join for over 60 s. In 40 of 525 repeats the test took over 7 s, and a stack showed the prover reading `/proc/locks`.

**Cause** A host joins after its first look for the earlier domain's lock. A list that lacks its own lock proves nothing, but only a reading with no shift was
taken to show that. So a changing list was read 64 times, and any read may wait for a grace period of the kernel's.

**Fix** After its 2 s a look ends with four readings, if none has had the host's own lock. That proves nothing gone, and the look is repeated later.

**Test** `ProofOfRestart.AShiftingListThatLacksTheOwnLockIsSoonGivenUp`.

**What stays** A look has no bound in time, and both the join and the agent's exit wait for it.
