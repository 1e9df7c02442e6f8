# `down --drop-replicas` did not end `log-lost`

**Found by** a tester of the operator's tools.

**Symptom.** After the documented way to give up lost changes, the root reported `log-lost` again and took no write.

**Cause.** A coordinator restored a checkpoint of the lost changes, and attached with it.

**Fix.** The command leaves `replica-dropped` in the folder of each coordinator whose replica no root confirmed. The next
agent neither restores nor offers a checkpoint until a root has judged them, and renames to `N.abandoned` those that the root
knows to be of another history.

**Test.** `tests/cases/operator/drop-replicas-does-not-end-log-lost`.

**On the way.** Setting aside every checkpoint that the log does not list was rejected: one of those may be the only sound
one. A checkpoint that is older than the root's cache cannot be judged, and is kept.

**Cost.** After such a `down` a coordinator restores its checkpoint only once there is a root.
