# A compiled form kept the room of accepted changes

**Found by** reading, before any release had it.

**Symptom.** A policy of 100,000 rules grew to its room in a heap of 1 GiB, and then a reader stalled. After 226 MiB of replacements, under a cap of 256, a
change was accepted and waited, and the host said that its heap was full.

**Cause.** A forest could take half of the free heap, and was dropped only once a change did not fit. Its free needs a grace period, which the reader held. Those of 0.5.0 had 6 MiB at most.

**Fix.** With a heap of 1 GiB or more, a host's domain has a quarter more for forests, or half of the memory that a full heap would leave if that is less. The drafted, live and retired forests of all
its tables fit there together. Any other member's domain lends them 12 MiB in all, for tables of up to 65,535 rules; 0.5.0 could take that for a forest and the one before it.
In a table of a program's own, a writer that finds the heap full drops the forest. Outside a section it waits up to 200 ms for the free, and tries again.

**Test.** `tests/cases/classifier/forest-keeps-room-behind-a-stall`, and `ForestsRoom.GoesToRulesThatNeedIt`.

**On the way.** The agent's 64th of the default heap is too small for a million rules' trees. Counting forests in the room would shrink it. Dropping them well before the room
leaves out loads, which take any amount during a stall.

**Cost.** A host may take more memory than `heap_bytes`. Large tables get no trees in a heap under 1 GiB, or in a domain that is kept from 0.5.0.
