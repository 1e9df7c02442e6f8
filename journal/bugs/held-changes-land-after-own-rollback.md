# A client's earlier changes landed on top of its confirmed rollback

**Found by** a tester of the rule table, in the fix of [rollback-overtakes-own-changes.md](rollback-overtakes-own-changes.md).

**Symptom.** Behind a paused host, writers on two hosts reached the cap. One rolled back, which was confirmed. When the host resumed, 13,000 of the
older changes were applied to the restored table.

**Cause.** The root held those changes at the cap, and they ended as unknown. So did the empty change that goes before a rollback, and only a refusal
of that one barred the rollback.

**Fix.** A rollback begins only after that empty change has been applied, as a load does.

**Test.** `tests/cases/classifier/held-changes-land-after-own-rollback`.

**On the way.** The exception was meant to let a rollback mend a failing host. But such a host makes every load fail in any case.

**Cost.** A rollback is refused through a host that cannot catch up within the timeout.
