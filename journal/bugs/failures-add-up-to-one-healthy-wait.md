# Failures that follow each other added up to one healthy wait

**Found by** [A run on 110 machines](../fleet-second-profile.md#hosts-away), where three faults in 1.5 s paused `--wait-healthy` for 3.0 s.

**Symptom** One wait lasted until the last of the hosts was named. No single fault is to blame. In the simulator, with 30 hosts at 50,000 a second and 15 victims in turn, the longest wait was
1.39 s for a paused or cut-off host, 1.00 s for a link of 250 kB/s, and 1.15 s for 30 kB/s.

**Cause** A silent host's claim is dropped after 0.55 s, and the host is named 0.8 s later. When the first was excused, the root had already forgotten how far the second had passed.

**Fix** The root remembers the most that any claim has said of each member, and the healthy position uses that too. What is in force does not.
Four pauses 0.7 s apart had made one wait of 3.5 s, and now make none of 2 s. The worst of 15 simulated runs with the real run's three faults fell from 2.13 s to 1.66 s. The real run was not repeated.
Claims are merged along a branch, so a second failure in the same branch within 0.55 s should still add up to that much.

**Test** `ProtocolAway.FailuresThatFollowEachOtherDoNotAddUpToOneWait`.

**Cost** Two passes over the members, 40 times a second, at the root.
