# Running hosts lost the root once all three coordinators had new addresses

**Found by** a tester of the operator's tools.

**Symptom.** After the coordinators had been given new addresses in turn, all looked well. After 5 s without a network, the hosts never found the root again.

**Cause.** An agent dialled a coordinator only at the address that its cluster file had at its start. Each new root had dialled the hosts, but a root stops inviting a host that it has named silent.

**Fix.** An agent also dials a coordinator at the address that it last greeted from. A coordinator tells each host that it greets where it has heard from the other two.

**Test.** The case of this name, and `Links.LeadAHostWithAnOldFileToCoordinatorsThatHaveMoved`.

**Cost.** Two small frames on each new link between a coordinator and a host. They are of a type that the wire already had.
