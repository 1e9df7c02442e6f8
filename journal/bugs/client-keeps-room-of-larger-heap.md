# A client kept the room of a heap that had been lowered

**Found by** a reader of the code.

**Symptom.** After `down`, a lower `heap_bytes` and `up`, a client that had stayed open got insertions accepted that the other members had no heap
for.

**Cause.** Each change carries the room that its client computed at its start. The client's own host keeps its larger domain, since the client has it
open.

**Fix.** The agent records its `heap_bytes` in the domain, and the client reads that for each change that needs room.

**Test.** `Rivals.AClientThatOutlastsALoweredHeapKeepsToTheNewRoom`.

**On the way.** A change that was encoded before the restart still carries the old room, and so do those of a client whose domain was removed by hand.
Raising `heap_bytes` again mends that.

**Cost.** None on single replacements, which carry no room.
