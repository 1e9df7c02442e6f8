# A host that had lost a starved root could not connect to it again

**Found by** `tests/cases/members/starved-coordinators-find-no-root`, which failed once on a busy machine.

**Symptom** Root after root stepped down, saying that a standby reached more hosts.

**Cause** A coordinator tells of its starvation only over a link. A host that dropped the link before hearing of it gave each new handshake 0.8 s, and then began another.

**Fix** A handshake that is given up earns the next three times as long, up to 6 s. A starved root also waits longer before it gives way to a standby.

**Test** `Links.ReachAStarvedPeerThoughTheyAreResetBetweenItsTurns`. The case had 9 step-downs in 10 runs before, and none in 8 after.

**Cost** If a peer is paused and then cut off, its link may take up to 6 s to recover from a heal.
