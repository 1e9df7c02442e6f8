# A restarted agent that reaches no coordinator finds no detour (open)

**Found by** A tester of [detours](gateway-cut-from-the-root-holds-changes.md).

**Symptom** A host is cut off from every coordinator, and its agent restarts. It stays `catching-up`, and nothing is in force until the cut heals.

**Cause** With no ledger it asks only the coordinators, and only a standby names a detour.

**Fix** None was tried. It could ask the hosts of its cluster file.

**Test** `tests/cases/members/restarted-agent-loses-its-detour`, which is expected to fail.
