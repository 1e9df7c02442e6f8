# Rival writers outran a placed table's allotment

**Found by** the author of [the capacity rule](../capacity.md). No release has it.

**Symptom.** Six writers streamed 20,000 insertions each into one placed table. A fifth were refused for lack of room, in a heap that was nearly empty.

**Cause.** Each writer asked for what its host had seen, its own changes and a margin. The log kept the largest request, and not their sum.

**Fix.** A request also adds what the writer's own insertions will take, unless the room that it sees would do for 32 such writers.

**Test.** The case `rivals-outrun-an-allotment`.

**Cost.** One more record for each eighth of what a writer has on its way. Replacements that enlarge rules still rely on the margin, since their writer cannot know how much they add.
