# A cut of etcd's port for peers held changes for 4 to 6 s

**Found by** A recorded history. The standbys had just rejoined etcd, which proved to be chance.

**Symptom** The leader of etcd was cut off from the others on its port for peers alone. No change was accepted for 4 to 6 s, where a cut of every port costs 0.9 s.

**Cause** The agents call no election while a member says that it leads, and they ask on the port for clients. So they waited for etcd's own timeout.

**Fix** While etcd is late, an agent believes the leader only if that takes a connection on its port for peers. The kernel takes one
for a process that is starved or waits for its disk, so such a leader stays.

**Test** `tests/cases/store/leader-cut-from-peers-delays-takeover`. It raises etcd's timeout, so that a busy machine cannot fail it. With the usual one, changes were held for 4.8 s before, and 0.9 s after.

**Cost** Meanwhile the leader's `etcd.log` gets a line for each such connection.
