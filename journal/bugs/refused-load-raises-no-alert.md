# A refused load is not counted, and raises no alert

- **Found by:** a tester of the operator's tools.
- **Symptom:** Behind a stalled reader `rules load` was refused, while `gracetree_cluster_refused_requests_total` stayed 0 and `status` said "0 refused".
- **Cause:** Only refusals of records were counted.
- **Fix:** The same counter takes each load or rollback that is aborted, or times out before it is sent. A rollback that has nothing to undo, or is overtaken, is an answer about the data and does not count.
- **Test:** tests/cases/operator/refused-load-raises-no-alert.
- **Cost:** None.
