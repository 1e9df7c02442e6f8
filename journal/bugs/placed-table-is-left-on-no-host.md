# A placed table could be left on no host without a word

- **Found by:** a tester who followed the manual.
- **Symptom:** `host leave` and `host remove` of its only holder succeeded, and so did a restore into a cluster with no host that its selector picks.
- **Cause:** Only moves checked that a holder is left. The commands for hosts knew nothing of tables, and a restore checks no selector, since hosts may come later.
- **Fix:** All three commands name such tables. They still succeed, because a dead host must be removable, and the coordinators keep the rules.
- **Test:** tests/cases/operator/placed-table-is-left-on-no-host.
