# `down` trusted a backup that was put in place of a running coordinator's log

**Found by** a reader of the code.

**Symptom.** An older `log.sqlite` was renamed over the only coordinator's. `down` removed both replicas, and `up` served the table without a confirmed rule.

**Cause.** The root confirmed the replicas from the file that it had open. `down` then checked that the file of that name was sound, but not how far it went.

**Fix.** That file must also have as many batches as the replicas that were confirmed.

**Test.** `tests/cases/operator/down-trusts-an-older-log`.

**Cost.** None. With three coordinators `down` still does not notice if all of their running etcds' files are replaced.
