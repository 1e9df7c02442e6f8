# A root whose etcd had died kept its office

**Found by** reading what [the hand-over](../hand-over.md) had left undone.

**Symptom.** When the root's etcd alone was killed, writers waited until it had restarted, or until the root stepped down after 1.2 s.

**Cause.** The root could not tell an etcd that had ended from one that was slow, so it only repeated its writes.

**Fix.** Its writes now go over a Unix socket, and a refused connection there proves that etcd has ended. The root then hands over at once, and tells its successor to call an election, since a dead leader cannot give way.
A root with no ready standby stays, as before.

**Test.** `tests/cases/store/root-whose-etcd-dies-keeps-its-office`, and `ProtocolHandOver.ARootWhoseMemberOfTheStoreStopsNeedsNoTimeout` with two planted bugs.

**Cost.** The root also moves when its agent restarts etcd on purpose, as for a new authority.
