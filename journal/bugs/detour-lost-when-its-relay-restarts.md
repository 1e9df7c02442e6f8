# A host on a detour never returned once its relay had restarted

**Found by** A tester of [detours](gateway-cut-from-the-root-holds-changes.md).

**Symptom** A host that was cut off from the root missed one batch while its relay restarted. It stayed silent, and held every free until the cut healed.

**Cause** A restarted relay has only the batches since its start, and only the root serves older ones.

**Fix** Such a member asks the root [through a proxy](restarted-agent-loses-its-detour.md), and the root takes it as its own child. The proxy carries the frames both ways.
After 10 s, once the member has caught up, the root dismisses it, and it finds a parent as usual.

**Test** `tests/cases/members/detour-lost-when-its-relay-restarts`, and `ProtocolDetour.AHostBehindACutGetsBatchesThatNoRelayHasAndMovesBack`.

**Cost** A new kind of message. If the cut lasts, frees pause for about half a second at that dismissal.
