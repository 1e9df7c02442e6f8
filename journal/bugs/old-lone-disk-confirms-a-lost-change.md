# A disk from before the growth confirms a change that is lost (open)

**Found by** a tester of changes of coordinators.

**Symptom.** One coordinator grows to three while a host is down. The founder's machine is then put back to a snapshot from before the growth, and meets that host before it meets the other coordinators. It accepts the host's change, which the cluster's log never gets. The root then reports `log-lost`. The guide says that three coordinators survive one old disk.

**Cause.** Only the cluster file tells that disk that it is no longer alone, and a snapshot of the machine puts the file back too. A host [refuses it](old-lone-disk-misleads-a-host-that-knows-better.md) if the host's own folder or cluster file shows the growth.

**Why no protocol closes it.** Whatever a growth writes, it writes to the founder, the hosts and the two newcomers. Now put back the founder's disk, put back the hosts' disks, and cut off the newcomers. The promises allow each of these faults.
What is left is the whole cluster as it was before the growth, just after a power loss, and that cluster must resume with no person. Only a wall clock could differ, and that may jump. So a fix must give up a promise, or rest on a file that is not put back.

| Option | Why it was not taken |
|---|---|
| The growth waits until every joined host has stored the list | It passes over a host that has left, or whose disk is later lost. And one absent host would keep the whole log on a single disk, which is the greater risk |
| A host with an empty disk must be admitted anew | Every replaced container would need a person, and a host's old disk would still do |
| After a reboot, a lone coordinator waits for its hosts, or for the operator's word | It stops every cluster that never grows, at each power loss |
| The growth replaces the authority | The old disks have the old one, and need no other |

The cluster file is the file that the operator can keep current. With it on the founder, or on every host, nothing is lost.

**Test.** The case of this name, which is expected to fail.
