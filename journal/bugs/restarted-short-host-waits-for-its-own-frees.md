# A host that was restarted while short of memory held its own frees for good

**Found by** A tester of the rule table's room.

**Symptom** A replica failed for want of memory that pending frees would give back, and its agent was restarted. No host
freed anything again, and the host's readers stayed on an old table.

**Cause** An agent started a local grace period only after it had itself applied a record. If its first record failed, it
never passed what the earlier agent had applied, so those frees never came.

**Fix** Before it applies a batch, and after a failure, an agent starts a grace period for whatever is applied and has
none yet.

**Test** `tests/cases/members/restarted-short-host-waits-for-its-own-frees`.

**Cost** One more local grace period at each start of an agent, and one comparison for each batch.
