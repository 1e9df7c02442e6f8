# A client kept the room of a heap that had been lowered

**Found by** a reader of the code.

**Symptom.** After `down`, a lower `heap_bytes` and `up`, a client that had stayed open got insertions accepted that the other members had no heap
for.

**Cause.** Each change carries the room that its client computed at its start. The client's own host keeps its larger domain, since the client has it
open.

**Fix.** The agent records its `heap_bytes` in the domain, and the client reads that for each change that needs room. A client whose host has a new
incarnation takes its figures from the new domain.

**Test.** `Rivals.AClientThatOutlastsALoweredHeapKeepsToTheNewRoom` and `Rivals.AClientThatOutlastsItsHostsDomainKeepsToTheNewRoom`.

**On the way.** A change that was submitted before the client heard of the restart still carries the old room. It has the effect that it would have had
just before the heap was lowered. Raising `heap_bytes` again mends that.

**Cost.** Three more loads for each change. A client keeps each domain mapped that it has used.
