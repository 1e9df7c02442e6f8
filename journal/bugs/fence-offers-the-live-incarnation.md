# `host fence` listed a host's live incarnation among the silent ones

**Found by** A tester who crashed and rebooted one host twice.

**Symptom** The command refused, said that the host had several silent incarnations, and listed the live one with them. An operator who fenced all of those killed a healthy forwarder.

**Cause** One message served three refusals, and it always listed every incarnation.

**Fix** The command fences every silent incarnation of a host that answers. If several are silent and none answers, it still refuses, since the newest may only be cut off.
A first fix fenced those too, and the audit's `cluster-mistakes` caught that. Since a host runs one incarnation at a time, it waits up to 3 s while more than one is not yet silent.
No refusal lists an incarnation that answers, except the copy of a lost log, which the operator must name on purpose. `status --json` adds `incarnation_hex`, since jq rounds the number.

**Test** `tests/cases/members/fence-offers-the-live-incarnation`.
