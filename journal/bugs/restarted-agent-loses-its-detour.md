# A restarted agent that reached no coordinator found no detour

**Found by** A tester of [detours](gateway-cut-from-the-root-holds-changes.md).

**Symptom** A host was cut off from every coordinator, and its agent restarted. It stayed `catching-up`, and nothing was in force until the cut healed.

**Cause** With no ledger it asked only the coordinators, and only a standby named a detour.

**Fix** A host that the root has not answered for 0.55 s asks it through another host, its proxy, which passes the request up and the answer back.
The root makes its usual checks, and then names the proxy as the parent. The proxy is one that a standby names, or one of up to seven in the cluster file.

**Test** `tests/cases/members/restarted-agent-loses-its-detour`, and `ProtocolDetour.ARestartedAgentGoesRoundACutFromEveryCoordinator`.

**Cost** A field in `Attach` and in `Refuse`. While no coordinator answers, a starting host opens links to those seven.

**Limit** A host whose cluster file lists no other host knows no proxy, and still needs one coordinator.
