# The frees of readers that wrote and then slept waited for a sleeping housekeeper

**Symptom** With 256 paced readers that made 100,000 replacements a second, retire-to-free had a p99 of 4.1 ms, where 0.5.0 had 0.14.

**Cause** The readers fell into a bunch. The housekeeper lengthened its pause between bunches, and nobody else ran the frees that a reader left as it went idle.

**Fix** A processor that goes idle offers its frees to the writers that are still at work. [The design's entry](../bunched-writers.md) has the trace and the figures.

**Tests** `IdleWriter.*`, of which all three fail without the fix.
