# One change that deletes more than the cap passes it (open)

**Found by** the author of the fix for [deletions](deletions-take-a-stalled-host-past-its-cap.md).

**Symptom.** Behind a stalled reader, one change deletes 8 MiB of rules under a cap of 4 MiB. The host then has 8 MiB retired.

**Cause.** A change takes effect whole, and a reader may hold any of the rules. So only refusing the change keeps the cap, and an idle cluster that did so was
[a worse bug](large-deletion-is-too-large.md).

**Fix.** None. The change counts for the whole cap, so it is accepted only while nothing else is held, and the next is refused. It takes no memory: the room had counted those blocks.
A deleted or replaced table does not pass the cap, since it counts only its root there, and its spans as held room.

**Test.** The case `one-deletion-passes-the-cap` is expected to fail. Its control deletes the table.

**Cost.** None.
