# A disk from before the growth misleads a host that knows of the growth

**Found by** asking which hosts can be the partner in [the open bug](old-lone-disk-confirms-a-lost-change.md), which was thought to need a host that had missed the growth.

**Symptom.** The founder is put back to a snapshot from when it was alone, and the other two do not reach it. A host that has rebooted and lost its cache has a change confirmed there, which is lost.
That happens even if the host has stored the list of three, or has the current cluster file.

**Cause.** A host followed any coordinator that said it was the root, and only coordinators pass the list on.

**Fix.** A greeting says how much of the growth its sender knows. A host refuses the founder's link while the founder knows less than the host. Having hosts tell the founder the list would not cover a host
that has only the file, and would let any host's key make a coordinator set its log aside.

**Test.** The case of this name, which failed for both kinds of host before the fix.

**Cost.** One byte in each greeting. A lone coordinator that is put back on purpose to before a `coordinators add` gets no link with the hosts that heard of it.
