# A cut-off host's server gave the counters of a deleted table

- **Found by:** a tester of the fixes.
- **Symptom:** `rules counters --server A,B` printed a deleted table's rules from A, though B's host was healthy.
- **Cause:** Only lookups preferred a host that gets the changes.
- **Fix:** Both ask with `Scope.only_if_current` first. With one server, or with no such host, they answer as that host does locally.
- **Test:** tests/cases/remote/remote-counters-come-from-a-deleted-table.
- **Cost:** None.
