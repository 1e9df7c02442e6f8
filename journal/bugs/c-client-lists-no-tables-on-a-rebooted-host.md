# A C client listed no tables on a host that had not caught up

- **Found by:** a tester of the fixes.
- **Symptom:** `gracetree_rules_tables` gave true and only `main`, on a host that had lost its domain and waited for a root.
- **Cause:** It opened the domain by name, and did not look at the membership.
- **Fix:** It waits for the host to join, as a list does, and fails otherwise.
- **Test:** tests/cases/remote/c-client-lists-no-tables-on-a-rebooted-host.
- **Cost:** It fails on a host that has left.
