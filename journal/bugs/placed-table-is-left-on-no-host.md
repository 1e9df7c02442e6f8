# A placed table can be left on no host without a word (open)

- **Found by:** a tester who followed the manual.
- **Symptom:** `host leave` and `host remove` of its only holder succeed, and so does a restore into a cluster with no host that its selector picks.
- **Cause:** Only moves check that a holder is left. The commands for hosts know nothing of tables, and a restore checks no selector, since hosts may come later.
- **Not fixed:** Those commands should name the table. No rule is lost, because the coordinators hold it, and `tables set --on` brings it to another host.
- **Test:** tests/cases/operator/placed-table-is-left-on-no-host, which is expected to fail.
