# A watch went on after its changes were given up

- **Found by:** a tester, as a lead.
- **Symptom:** After a lost log and `down --drop-replicas`, revisions were used again. A running watch, local or remote, skipped the new changes that had revisions it had seen, and said nothing.
- **Cause:** A watch resumed by the revision alone.
- **Fix:** It also compares the logged time of that revision's change, and fails if that differs or the table is at an earlier revision. Nothing can be compared if the host no longer remembers that change; unless it remembers the very next one, the watch fails anyway.
- **Test:** tests/cases/remote/watch-goes-on-after-its-changes-are-given-up.
- **Cost:** Two more passes over the remembered changes when a host starts anew.
