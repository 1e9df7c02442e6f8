# A breach's report died with its root

**Found by** [The search for another cause](breach-alert-did-not-fire-in-its-test.md), with etcd paused.

**Symptom** If the root died between reporting a `breach` and its next commit, the next root knew nothing of it, and `GracetreeBreach` did not fire.

**Cause** The root refuses a fenced host at once, so that its readers stop. The host took that refusal for a lasting record, and stopped announcing itself.

**Fix** The refusal says whether the breach is still uncommitted. The host stops its readers as before, and announces itself every 0.1 s until a root says that the log has the breach.

**Test** `ProtocolScenario.ABreachOutlastsARootThatDiesBeforeItsNextCommit`.

**Cost** A fenced agent exits about 0.1 s later.

**Longer outages** Once a root has said that the breach is uncommitted, the agent goes on until a log has it. `tests/cases/operator/breach-alert-may-not-fire` shows that.
