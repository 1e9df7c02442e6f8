# Two or three etcds restarted at once when the authority changed

**Found by** the audit and the checked main job, on overloaded cores.

**Symptom.** At a step of `certificates rotate`, the three restarted within half a second, and writers were refused for 4 s. No data was
lost.

**Cause.** A peer that missed one question of 100 ms counted as away. One failed probe, as in the election after a peer's restart, let a
member restart out of turn. And a member did not wait for a later one that had already decided.

**Fix.** A peer counts as away, and a quorum as lost, only after 3 s. Turns follow Lamport's one-bit lock.

**Test.** `EtcdRestart.Simulated` now changes the authority while probes and questions time out. Six of its first ten seeds failed without
the fix.

**On the way.** It did not show on real processes on idle cores, so it has no case.

**Cost.** A coordinator that can serve only once it trusts the new authority restarts up to 3 s later. A peer that stays silent for longer
than that still counts as away.
