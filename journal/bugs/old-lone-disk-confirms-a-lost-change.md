# A disk from before the growth confirms a change that is lost (open)

**Found by** a tester of changes of coordinators.

**Symptom.** One coordinator grows to three while a host is down. The founder's machine is then put back to a snapshot from before the growth, and meets that host before it meets the other coordinators. It accepts the host's change, which the cluster's log never gets. The root then reports `log-lost`. The guide says that three coordinators survive one old disk.

**Cause.** Only the cluster file tells that disk that it is no longer alone, and a snapshot of the machine puts the file back too.

**Fix.** None has been made. Neither machine has anything that shows the growth. The growth could wait for every joined host, and hosts could refuse a root with an older list of coordinators.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
