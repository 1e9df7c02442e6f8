# A host that reached no coordinator never got a load that it had missed

**Found by** Random cuts, restarts and loads, run against [proxies](restarted-agent-loses-its-detour.md).

**Symptom** The host followed the log up to that load, and held every free until the cut healed.

**Cause** It asks its parent for the file, and a host keeps only that of the last load.

**Fix** When no coordinator has answered, it asks the parent to fetch the file for it.

**Test** `tests/cases/members/cut-off-host-never-gets-a-missed-load`.

**Cost** Each such file still waits 3 s for the coordinators first.
