# A rollback and a listing were refused while the log was at its limit

**Found by** A tester of the rule table. Release 0.4.0 did not have it.

**Symptom** Behind a silent host the log filled, and `rules rollback` and `rules list` then failed with "the log is full".

**Cause** Two fixes made both begin with an empty change, which the cap on the log refused like any other.

**Fix** Both now send a record with no update. Origins take those until the log is 4 MiB past its limit, and the root does not hold them at that cap.

**Test** `tests/cases/classifier/rollback-refused-at-full-log`.

**On the way** Going on without that record would let the client's earlier changes land on top of the rollback. At first the case still failed now and
then: the root counts more bytes than an origin, so changes could wait at its cap, with the empty record behind them. Origins now withdraw at that cap too.

**Cost** The log can pass its limit by 4 MiB more.
