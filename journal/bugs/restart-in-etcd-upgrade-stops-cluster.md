# A full restart in the middle of an etcd upgrade left no root

**Found by** A tester of the operator's tools.

**Symptom** One coordinator had etcd 3.5 and two had 3.4. After a power loss those two said "etcd ended while it was
joining", for good.

**Cause** A tie between logs went to the first coordinator, which is upgraded first. A lone etcd raises the cluster's
version to its own, and 3.4 does not join that.

**Fix** A tie goes to the earliest release. That covers `down`, and a power loss with level logs. If the upgraded member
alone has the longest log, or both upgraded ones do, the others now say `upgrade etcd on NAME`, and the cluster starts
once that is done. That part remains a wait for the operator.

**Test** `tests/cases/store/restart-in-etcd-upgrade-stops-cluster`. The part that remains is
`tests/cases/store/only-upgraded-etcd-has-the-log`, which is expected to fail.

**On the way** Starting from a shorter log could lose an accepted change if that disk were an old one.

**Cost** None expected.
