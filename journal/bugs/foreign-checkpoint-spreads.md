# A checkpoint of another history spread to every coordinator, and stopped the writers

**Found by** a developer, from a tester's lead.

**Symptom.** A checkpoint and `files/` from a backup of a history that was given up were copied into one stopped coordinator's folder. The other two
copied that checkpoint, a rebooted host restored it, and the root reported `log-lost`. The host admitted no reader.

**Cause.** The coordinator's replica had outlived its agent and was past the checkpoint, so nothing restored it. Once the root had accepted the
replica, every checkpoint in the folder counted as one of the log.

**Fix.** The domain lists the checkpoints that its agents have held. Any other that is found in the folder is neither announced, offered nor counted
for a trim, unless the log names it or the replica is at its point. If it is the newest, the coordinator writes a later one.

A coordinator whose replica is gone, or is behind that checkpoint, still restores it, and the root then reports `log-lost` of that coordinator. It
cannot tell such a checkpoint from the last copy of changes that the log has lost.

**Test.** `tests/cases/store/foreign-checkpoint-spreads`.

**Cost.** A folder that is put back under a surviving replica may cost one more checkpoint.
