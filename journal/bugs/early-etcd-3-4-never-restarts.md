# An early etcd 3.4 was accepted, and could not start again

**Found by** A tester of the stores.

**Symptom** With etcd 3.4.9, `up` failed after `down`, and etcd panicked with "unknown ConfChange Type".

**Cause** Only the minor release was checked. Early ones cannot restart alone from a log that adds a learner.

**Fix** The agent demands 3.4.16, the earliest that was seen to work, or 3.5.6, since earlier 3.5 releases are known to
lose data at a crash. It refuses before it touches a file.

**Test** `tests/cases/store/early-etcd-3-4-never-restarts`, and `EtcdRelease.OneWithKnownFaultsIsRefused`.

**Cost** Users of those releases must upgrade etcd.
