# A client kept the room of a heap that had been lowered

**Found by** a reader of the code.

**Symptom.** After `down`, a lower `heap_bytes` and `up`, a client that had stayed open got insertions accepted that the other members had no heap
for.

**Cause.** Each change carries the room that its client computed at its start. The client's own host keeps its larger domain, since the client has it
open.

**Fix.** The agent records its `heap_bytes` in the domain, and the client reads that for each change that needs room. A client whose host has a new
incarnation takes its figures from the new domain. An agent that starts with a smaller heap than the last refuses, as busy, the changes that were submitted before then.

**Test.** The case `client-keeps-room-of-larger-heap`, `Rivals.AClientThatOutlastsALoweredHeapKeepsToTheNewRoom` and `Rivals.AClientThatOutlastsItsHostsDomainKeepsToTheNewRoom`.

**On the way.** If the host's domain was removed by hand meanwhile, its agent cannot tell that the heap was lowered. A waiting change then has the effect that it would have had
just before. It is applied in the members' [slack](../capacity.md), and leaves the table past its room. The case `removed-domain-forgets-a-lowered-heap` shows this, after a fence of the removed domain.
A member with no slack, or too little, still stops until `heap_bytes` is raised again. The case `lowered-heap-stops-a-host-without-slack` shows that, and is expected to fail.
To tell, the agent would need the last heap in its folder, which is a stored format. Refusing every change that is older than a new domain would also refuse sound ones.

**Cost.** Three more loads for each change. A client keeps each domain mapped that it has used. Such changes must be sent again, even with `wait_for_room`.
