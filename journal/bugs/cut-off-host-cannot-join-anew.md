# A host that reached no coordinator could neither join nor restore a checkpoint

**Found by** A reader of the code for [detours](gateway-cut-from-the-root-holds-changes.md).

**Symptom** After a reboot or at its first start, such a host stayed `catching-up`, though it reached every other host.

**Cause** Only the root admits a guest, and only coordinators offered checkpoints.

**Fix** The guest asks the root [through a proxy](restarted-agent-loses-its-detour.md). If no relay has the log that it needs, the root sends it to a checkpoint.
When no coordinator has answered, it also asks its parent for an offer. The parent asks the coordinators, and fetches the file for it.

**Test** `tests/cases/members/cut-off-host-cannot-join-anew`, and `ProtocolDetour.ARebootedHostJoinsAnewBehindACut`.

**Cost** The parent keeps that checkpoint on its disk for 30 s, or until it is sent.
