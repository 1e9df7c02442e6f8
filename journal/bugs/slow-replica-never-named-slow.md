# A slow replica was named behind, and never slow

**Found by** Reading `LagWatch`, and then the simulator.

**Symptom** With `reclaim = "host"` and 20,000 changes a second, a replica that applied half of them or less fell 6 to 11 s behind, with no `slow-host` report or alert. a752c022 reported it, though not at 5,000 a second.

**Cause** A host that is behind sets no pace, and so gets no blame. [Naming it behind sooner](../pace-of-the-lead.md) left too little time for the blame, and only links were watched afterwards.

**Fix** A host that is behind also watches its own replica. It is named slow if that is busy, and its distance from the head has grown in two seconds and not shrunk since.

**Test** `ProtocolAway.AReplicaThatIsBehindIsNamedSlowOnlyIfItLosesGround`.
