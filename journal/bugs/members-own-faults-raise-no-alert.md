# A standby's dead etcd raised no alert

**Found by** a tester of the alerts.

**Symptom.** A coordinator whose etcd could not start, or whose stored log was damaged, showed that only in `status`.

**Cause.** No metric carried what a member says of itself.

**Fix.** `gracetree_cluster_member_troubled` is 1 while the member's status names any fault, and an alert fires after two minutes.

**Test.** `test_a_standbys_etcd_cannot_start` in `tests/observe/alerts.py`.

**Cost.** None.
