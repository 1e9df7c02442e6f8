# A suspended coordinator made a true reboot count as a clone

**Found by** A tester of the cluster's members, with a standby. Release 0.4.0 did not have that form.

**Symptom** A host rebooted while a coordinator's machine was suspended. The root logged that there was a clone, and every free was held until a fence.

**Cause** The agent's clock did not count the suspension, so the coordinator believed that it had heard the old incarnation a moment ago.

**Fix** The protocol runs on `CLOCK_BOOTTIME`, so sleep is like any other pause. No clock of a paused virtual machine runs. So each answer about sightings
also bounds how far the peer's clock is ahead, and a coordinator that finds a peer further ahead puts its sightings back.

**Test** `tests/cases/members/suspended-coordinator-takes-reboot-for-clone`, and `ProtocolSightings.AClockThatStoodStillMakesNoneLaterAndADelayMakesNoneOlder`.
The suspension is emulated with a preloaded clock. No real virtual machine was paused.

**On the way** Comparing only the clocks in questions would take a delayed message for lost time, and so forget what tells a true clone.
A paused virtual machine still needs a peer that it exchanged sightings with before the pause. A sole coordinator has none, nor has a standby whose root
changed meanwhile, and the reboot may then need a fence: that is the open case `paused-sole-coordinator-takes-reboot-for-clone`.

**Cost** About 17 bytes in each answer, in wire format 4.
