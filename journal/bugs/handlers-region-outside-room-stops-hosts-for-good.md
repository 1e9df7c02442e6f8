# The room left too little for the agent's regions

**Found by** a reader of the code, and a tester of the rule table.

**Symptom.** In a heap of 128 MiB, on hosts that register a handler, a change within the room and the cap was accepted and could never be applied.
With no handler it took a smaller heap and a change that also needed a new index.

**Cause.** The room set aside 3 MiB and a 64th of the heap. The regions take three spans, and two more with the list of barred handlers.

**Fix.** The room sets aside at least those spans. The least heap keeps its room of 8 MiB, and one change there may have fewer old versions than the
cap. Stored records carry their room, so they keep their verdicts.

**Test.** `tests/cases/classifier/handlers-region-outside-room-stops-hosts-for-good`, and `Room.LeavesOutTheAgentsRegions`.

**Cost.** A heap under 192 MiB has up to 3 MiB less room, and with handlers one under 448 MiB up to 7 MiB less. With handlers, a heap of 16 MiB takes
no rule.
