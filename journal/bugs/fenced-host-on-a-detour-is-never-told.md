# A fenced host that is cut off from the root is not told (open)

**Found by** A tester of [detours](gateway-cut-from-the-root-holds-changes.md).

**Symptom** A host that was fenced by mistake reaches every member but the root. It stays `joined`, its readers run, and no `breach` is reported.

**Cause** Relays and standbys leave it to the root to say that an incarnation has departed.

**Fix** None was tried. A relay could say so from its own ledger, and pass the breach up.

**Test** `tests/cases/members/fenced-host-on-a-detour-is-never-told`, which is expected to fail.
