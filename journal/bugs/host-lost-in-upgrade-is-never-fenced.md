# `fence_program` is not run for a host that last joined under 0.4.0 or an earlier release

**Found by** a tester of the operator's tools. It is open.

**Symptom.** A host that does not come back from the upgrade holds every free until `gracetree host fence`.

**Cause.** The program is run only for the address with which the host joined, and earlier releases did not record that.

**Fix.** None. The root's log now gives the true reason, and the command to run.

**Test.** `tests/cases/operator/host-lost-in-upgrade-is-never-fenced`, which is expected to fail.

**On the way.** Trusting the cluster file would power off whichever machine has that address now, and then let frees pass the readers of the
real one. Release 0.5.0 and later ones record the address, so their hosts are fenced as usual.

**Cost.** None.
