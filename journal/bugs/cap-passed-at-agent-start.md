# Each restart took a stalled host further past its cap

**Found by** a reader of the manual, which gave it as a limit.

**Symptom.** Under `reclaim = "host"`, four restarts beside a stalled reader left 5.8 MB retired under a cap of 4.2 MB.

**Cause.** A new agent cannot know what its predecessor left unfreed until a grace period has passed, and started one only after a batch.

**Fix.** It starts that grace period with no batch.

**Test.** The case `cap-passed-at-agent-start`. The simulator no longer allows a cap more for each start.

**Cost.** A host that is behind waits for one local grace period before its first batch.
