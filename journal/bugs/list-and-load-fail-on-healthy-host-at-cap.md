# Once two hosts had reached the cap together, `list` and `load` got no answer on either

**Found by** a tester of the rule table.

**Symptom.** Behind a paused host, thousands of changes ended as `unknown` where they should have been refused. `rules list`, `revision` and `load`
then timed out on both healthy hosts for as long as frees were held.

**Cause.** Each host admits records up to the cap by its own view, and the root holds the surplus. A host's records enter the log in order, so the
empty one with which those commands begin waited behind them.

**Fix.** A host whose next run waits at that cap withdraws what it has sent, as at [the cap on handlers](many-hosts-overshoot-handler-cap.md). Its
clients resend, and are refused or wait for room.

**Test.** `tests/cases/classifier/list-and-load-fail-on-healthy-host-at-cap`.

**On the way.** Catching up without a record would have mended the three commands, but left the writers without verdicts.

**Cost.** A host's clients reconnect when the root has held its records at the cap for 150 ms or more.
