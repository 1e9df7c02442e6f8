# A killed coordinator's etcd failed on its old socket

**Found by** A recorded history on five distant coordinators, in which frees took 12 s to flow after a blackout. No release had it.

**Symptom** After an agent was killed, its next etcd ended at once with "address already in use". The second try worked, but a learner's failed start also delayed the others' joins.

**Fix** The agent removes the socket before each start of etcd, and not only after a stop.

**Test** The case `killed-coordinators-etcd-fails-on-its-old-socket` failed before the fix.
