# `fence_program` is not run for a host that last joined under an earlier release

**Found by** a tester of the operator's tools. It is open.

**Symptom.** A host that does not come back from the upgrade holds every free until `gracetree host fence`.

**Cause.** The program is run only for the address with which the host joined, and earlier releases did not record that.

**Fix.** None. The root's log now gives the true reason, and the command to run.

**Test.** `tests/cases/operator/host-lost-in-upgrade-is-never-fenced`, which is expected to fail.

**On the way.** Trusting the cluster file would power off whichever machine has that address now, and then let frees pass the readers of the
real one. 0.5.0 does record the address, but hosts are now upgraded in turn. One that waits is as silent as a dead one, and powering it off would stop
its forwarding. So this stays.

The root could spare the hosts whose connections it refuses for their version. But a host whose agent is stopped for its upgrade makes none, and would lose
its power in mid-install. Nor would that give the address of a host of 0.4.0.

**Cost.** None.
