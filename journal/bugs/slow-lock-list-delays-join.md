# A look at `/proc/locks` delayed a join for a minute

**Found by** `HostMembership.AReplicasOwnProcessorsWorkBeforeTheJoin`, on a machine with many other clusters starting and stopping.

**Symptom** A restarted host logged nothing, and joined after 27 to 55 s or not at all. In 40 of 525 repeats the test took over 7 s, and a stack showed the prover reading `/proc/locks`.

**Cause** A host joined only after its first look for the earlier domain's lock, and the agent's exit waited for any look. A look has no bound in time.
It reads a changing list up to 64 times, at about 12 locks a read, and each read waits for every process that is taking a lock. On a crowded machine
those wait for a core. A read after a pause also waits for the kernel's grace period: 32 ms in one probe, against 0.02 ms for the next.

**First fix** A list that lacks the host's own lock is given up after four readings. That shortened one kind of look, and the symptom came back.

**Fix** Only the earlier incarnation's release waits for a whole look. After 5 s the host joins, as it does after any failed proof, and its log and `status` say what
it is still reading. The look goes on. An exit stops it at the next read. The proof itself is unchanged.

**Test** A case, in which the list does not answer until the host has joined;
`ProofOfRestart.ADomainIsKnownByItsIdWhateverFileHasItsNumbersNow` for the exit; and `ProofOfRestart.AShiftingListThatLacksTheOwnLockIsSoonGivenUp`.

**Since then** [The list is no longer read](proof-by-lock-list-outlasts-tests.md), and these tests have gone with it. `tests/cases/members/slow-proof-delays-join` holds up a look in another way.
