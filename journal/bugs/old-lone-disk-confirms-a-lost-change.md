# A disk from before the growth confirms a change that is lost (open)

**Found by** a tester of changes of coordinators.

**Symptom.** One coordinator grows to three while a host is down. The founder's machine is then put back to a snapshot from before the growth, and meets that host before it meets the other coordinators. It accepts the host's change, which the cluster's log never gets. The root then reports `log-lost`. The guide says that three coordinators survive one old disk.

**Cause.** Only the cluster file tells that disk that it is no longer alone, and a snapshot of the machine puts the file back too.

**Why it is open.** Those two machines have exactly the state that they had before the growth, when they had to serve. The growth could wait until every joined host has stored the new list,
but a host that has left, or that loses its disk, would still be such a partner. A lone coordinator could wait for its hosts after each reboot, but that would stop every cluster that never grows.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
