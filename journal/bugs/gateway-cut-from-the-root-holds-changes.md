# A host that was cut off only from the root kept every change out of force

**Found by** A tester of sites.

**Symptom** One link failed, between the root and one of its children. That host was named silent, and nothing was freed or in force until the link was back.

**Cause** A member asked only its ancestors and the coordinators to be its parent. A child of the root has no ancestor.

**Fix** A member that none of those takes asks a few other members, at the top of its own site and of the rest. It takes such a detour once that has been on offer for 0.3 s,
and moves back when it can. A restarted agent has no ledger to choose from, so a standby names a detour for it.

A first form took the first offer. After a whole site's partition had healed, that held the healthy hosts up for 0.28 s in the simulator.

**Test** `tests/cases/members/gateway-cut-from-the-root-holds-changes` and `ProtocolDetour.*`. The drill `cut-above` expected its host to be named. It now expects frees to flow within 2 s, and no name.

**Cost** While there is no root, each of the last root's children asks up to ten other hosts a second.

**Limit** A host must reach the root to join as a new incarnation, since only the root can tell that its name is free.
