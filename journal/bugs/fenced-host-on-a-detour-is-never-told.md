# A fenced host that was cut off from the root was not told

**Found by** A tester of [detours](gateway-cut-from-the-root-holds-changes.md).

**Symptom** A host that was fenced by mistake reached every member but the root. It stayed `joined`, its readers ran, and no `breach` was reported.

**Cause** Relays and standbys leave it to the root to say that an incarnation has departed.

**Fix** The host asks the root [through the relay](restarted-agent-loses-its-detour.md) that refused it, until the log holds the breach.

**Test** `tests/cases/members/fenced-host-on-a-detour-is-never-told`, and `ProtocolDetour.AFencedHostBehindACutIsStoppedAndReported`.

**Cost** None beyond that of proxies.
