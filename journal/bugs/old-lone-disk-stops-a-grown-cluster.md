# A disk from before the growth stops every writer

**Found by** a tester of changes of coordinators.

**Symptom.** One coordinator grows to three. The founder's machine is put back to a snapshot from before the growth, and the others do not reach it for a few seconds. When they do, the root reports `log-lost` for the founder, and writers stay refused, though no host has lost a change. `status` asks for newer disks.

**Cause.** The founder becomes a lone root and commits entries of its own, which its replica applies. It later sets that log aside as `outgrown-log`, but keeps the replica.

**Fix.** The checkpoints and the replica go with that log, which stays on the disk. The folder records the domain's id, and an agent refuses that domain. `gracetree agent` then makes a new one by itself.

**Test.** The case of this name.

**Cost.** None.
