# After reboots that awaited a fence, hosts' parents could form a ring

**Found by** A tester of sites.

**Symptom** Ten hosts lost their disks, and joined again in another order. `status` showed two or three as each other's parents. Changes went on, and no host was reported.

**Cause** A new incarnation took the last seat, perhaps below another host's earlier one. But links go to machines, so each could sit below the other.

**Fix** A machine sits in the first of the seats that its incarnations hold in its site. The tree then keeps its shape until the fences.

**Test** `ProtocolLedger.MachinesThatRebootInAnotherOrderKeepTheirParentsUntilTheFence`.

**Cost** None.
