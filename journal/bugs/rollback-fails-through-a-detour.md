# A rollback failed through a host on a detour

- **Found by:** a tester of the cluster.
- **Symptom:** A host that was cut from the coordinators took edits, but refused every rollback, so a remote command never tried its next server. Its loads took 8 to 25 s, or were refused.
- **Cause:** It asked the coordinators directly for the image. A load's file had to come through other hosts, which were waiting for the coordinators.
- **Fix:** If no coordinator answers, the question goes up the tree of the log. So does word of a load, and each member on the way fetches from the one below.
- **Test:** tests/cases/remote/rollback-fails-through-a-detour.
- **Cost:** While its load is staged, a host below another asks each coordinator five questions a second.
