# An agent applied the log on top of a program's own table

**Found by** A tester of the operator's commands.

**Symptom** One host answered differently from the others for good, and `down` removed that program's domain.

**Cause** Only a domain with an owner or a resume state was refused.

**Fix** A replica says whether the domain holds data (`Replica::has_data`), and an agent refuses one that does and that
no agent has used. `down` leaves such a domain alone.

**Test** `tests/cases/members/agent-adopts-foreign-table`.

**Cost** None expected. An application's own replica is protected only if it overrides the hook.
